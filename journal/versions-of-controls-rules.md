# Changing a rule of control

## The problem

Several fixes change what a command does. Each voter replays its log from a snapshot of its own. If an entry of 0.4.0 did something else now, two voters would reach different states from one log, and nothing would tell.

## The options

| Option | Verdict |
|---|---|
| A new command for each changed rule | Exact, but every sender must change, and the old command stays within a client's reach. |
| A snapshot at the upgrade, and no old entry replayed | The new build would have to replay the old entries to make it. |
| A version on each entry | Chosen. `Proposal` had room for one. |

The leader writes `Proposal::V2`. While a `V1` is applied, `State::follows_first_rules` is true, and a changed rule keeps its old branch. New state is in `Additions`, which follows the old tables in a snapshot, and which no old entry touches.

## The check

06930d9e applied 16 random logs with 35 kinds of command, and stored each outcome and the last state. `the_logs_of_0_4_0_replay_as_they_did_there` demands the same of today's code. It also catches a change to a helper that only an old rule calls by chance.

## Cost

0.4.0 can read neither the entries nor the snapshots. So the data folder is format 6, which it refuses, and the protocol is `regraft/12`. All nodes and clients are upgraded together, as for 0.4.0.
