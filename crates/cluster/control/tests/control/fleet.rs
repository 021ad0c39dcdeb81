//! A leader and its nodes, in virtual time. A node knows only what its assignments have told it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use regraft_circuit::Cost;
use regraft_control::*;
use regraft_store::{BlobId, GroupId};

pub const MIB: u64 = 1 << 20;
pub const REPAIR_AFTER_MS: u64 = 60_000;
pub const STEP_MS: u64 = 500;

#[derive(Default)]
pub struct Mirror {
    pub version: Option<Version>,
    pub groups: BTreeMap<GroupId, Holding>,
}

impl Mirror {
    pub fn follow(&mut self, assignment: Assignment) {
        self.version = Some(assignment.version);
        self.groups.extend(assignment.groups);
        if let Some(jobs) = assignment.jobs {
            self.groups.retain(|_, it| !jobs.is_purged(it.job));
        }
    }
}

pub struct Fleet {
    pub state: State,
    pub planner: Planner,
    pub now_ms: u64,
    pub silent: BTreeSet<NodeId>,
    /// These answer, but finish no copy.
    pub stuck: BTreeSet<NodeId>,
    pub mirrors: BTreeMap<NodeId, Mirror>,
    /// All that has been proposed.
    pub log: Vec<Proposal>,
    names: u64,
}

pub fn profile(number: u64, zones: u64) -> Profile {
    Profile {
        name: format!("n{number}"),
        address: format!("m{number}:7411"),
        machine: format!("m{number}"),
        zone: number.checked_rem(zones).map(|it| format!("z{it}")),
        folder: FolderId(1_000 + number),
        memory_bytes: 2_800 * MIB,
        stores: true,
        threads: 1,
    }
}

pub fn submission(id: &str) -> Submission {
    Submission {
        id: id.into(),
        name: None,
        priority: 0,
        time_ms: 1_200_000,
        keep_ms: None,
        gates: 0,
    }
}

pub fn round(old: &[GroupId], new: &[GroupId]) -> Round {
    let region = |&group| Region {
        group,
        cost: Cost::new(500, 1_000),
        has_rewrites: false,
    };
    Round {
        parent: None,
        old: old.iter().map(|&it| (it, None)).collect(),
        new: new.iter().map(region).collect(),
        terms: Terms {
            until_ms: 900_000,
            end_ms: 900_000,
            ..Terms::default()
        },
        note: Vec::new(),
    }
}

impl Fleet {
    pub fn new(nodes: u64, zones: u64) -> Self {
        Self::of((0..nodes).map(|it| profile(it, zones)), false)
    }

    pub fn of(profiles: impl IntoIterator<Item = Profile>, allows_few_hosts: bool) -> Self {
        let settings = Settings {
            repair_after_ms: REPAIR_AFTER_MS,
            allows_few_hosts,
        };
        let mut fleet = Self {
            state: State::new(settings, ClusterEpoch(1)),
            planner: Planner::new(0),
            now_ms: 0,
            silent: BTreeSet::new(),
            stuck: BTreeSet::new(),
            mirrors: BTreeMap::new(),
            log: Vec::new(),
            names: 0,
        };
        fleet.propose(
            profiles
                .into_iter()
                .map(|it| Command::Join(it, 0))
                .collect(),
        );
        fleet
    }

    pub fn propose(&mut self, commands: Vec<Command>) -> Vec<Outcome> {
        let proposal = Proposal::V2 {
            now_ms: self.now_ms,
            commands,
        };
        self.log.push(proposal.clone());
        self.state.apply(proposal)
    }

    pub fn run(&mut self, command: Command) -> Outcome {
        self.propose(vec![command]).remove(0)
    }

    pub fn submit_as(&mut self, submission: Submission, circuits: u32) -> JobKey {
        let names = (0..circuits).map(|it| format!("{it}.qasm")).collect();
        match self.run(Command::Submit(submission, names)) {
            Ok(Applied::Job(job)) => job,
            other => panic!("{other:?}"),
        }
    }

    pub fn submit(&mut self, circuits: u32) -> JobKey {
        self.names += 1;
        self.submit_as(submission(&self.names.to_string()), circuits)
    }

    pub fn new_group(&mut self, job: JobKey, circuit: Option<u32>, bytes: u64) -> NewGroup {
        self.names += 1;
        NewGroup {
            id: GroupId(BlobId::of(&self.names.to_le_bytes()).0),
            job,
            name: String::new(),
            purpose: circuit.map_or(Purpose::Files, |place| {
                Purpose::Region(self.fence(CircuitId { job, place }))
            }),
            bytes,
        }
    }

    pub fn place(
        &mut self,
        job: JobKey,
        circuit: Option<u32>,
        bytes: u64,
    ) -> Result<GroupId, Refusal> {
        let group = self.new_group(job, circuit, bytes);
        let id = group.id;
        self.run(Placer::new(&self.state).place(group)?).map(|_| id)
    }

    /// A job with one searched group of each size, all placed in one proposal.
    pub fn night(&mut self, sizes: &[u64]) -> JobKey {
        self.names += 1;
        let endless = Submission {
            time_ms: u64::MAX,
            ..submission(&self.names.to_string())
        };
        let job = self.submit_as(endless, sizes.len() as u32);
        let mut placer = Placer::new(&self.state);
        let commands = (0..).zip(sizes).map(|(it, &bytes)| {
            let group = self.new_group(job, Some(it), bytes);
            placer.place(group).unwrap()
        });
        let commands = commands.collect();
        assert!(self.propose(commands).iter().all(Result::is_ok));
        job
    }

    pub fn files(&mut self, job: JobKey) -> Stored {
        Stored {
            group: self.place(job, None, MIB).unwrap(),
            manifest: BlobId([0; 16]),
        }
    }

    pub fn upload(&mut self, job: JobKey, place: u32, owner_bytes: u64) -> CircuitId {
        let (id, files) = (CircuitId { job, place }, self.files(job));
        self.run(Command::Upload(id, Input { files, owner_bytes }))
            .unwrap();
        id
    }

    pub fn fence(&self, circuit: CircuitId) -> Fence {
        Fence {
            circuit,
            epoch: self.state.circuit(circuit).unwrap().epoch,
        }
    }

    pub fn live(&self) -> Vec<NodeId> {
        self.state
            .nodes()
            .keys()
            .copied()
            .filter(|&it| !self.silent.contains(&it) && self.state.node(it).is_ok())
            .collect()
    }

    pub fn nodes_of(&self, group: GroupId) -> Vec<NodeId> {
        self.state.group(group).unwrap().nodes().collect()
    }

    pub fn most_seats_in_a_zone(&self) -> usize {
        let zone = |node| &self.state.nodes()[&node].profile.zone;
        let most = |group: &Group| {
            group
                .nodes()
                .map(|a| group.nodes().filter(|&b| zone(a) == zone(b)).count())
                .max()
        };
        self.state.groups().values().filter_map(most).max().unwrap()
    }

    /// What `node` has to say once it has done all that it was told.
    fn reports(&mut self, node: NodeId) -> Vec<Command> {
        let mut reports = Vec::new();
        let order = (self.state.nodes()[&node].starts, self.now_ms);
        self.mirrors
            .entry(node)
            .or_default()
            .groups
            .retain(|&group, holding| {
                let Duty::Serve(seat) = holding.duty else {
                    reports.push(Command::Release(group, node, holding.left));
                    return false;
                };
                let Holder {
                    generation,
                    behind_since_ms,
                    ..
                } = holding.seats[seat.index()];
                reports.extend(behind_since_ms.map(|_| Command::Report {
                    group,
                    seat,
                    generation,
                    is_caught_up: true,
                    order,
                }));
                true
            });
        reports
    }

    /// Each live node beats, and reads its assignment.
    pub fn beat(&mut self) {
        for node in self.live() {
            let folder = self.state.nodes()[&node].profile.folder;
            self.planner
                .hear(
                    &self.state,
                    Heartbeat {
                        node,
                        folder,
                        is_full: false,
                    },
                    self.now_ms,
                )
                .unwrap();
            let mirror = self.mirrors.entry(node).or_default();
            mirror.follow(self.state.assignment(node, mirror.version).unwrap());
        }
    }

    /// Lets the nodes act and the leader plan, and returns the plan. Only a command of
    /// another kind may cause one to be refused.
    pub fn step(&mut self) -> Vec<Command> {
        self.now_ms += STEP_MS;
        let working = Vec::from_iter(
            self.live()
                .into_iter()
                .filter(|it| !self.stuck.contains(it)),
        );
        let reports = working
            .into_iter()
            .flat_map(|node| self.reports(node))
            .collect();
        self.propose(reports);
        self.beat();
        let plan = self.planner.plan(&self.state, self.now_ms);
        for (outcome, command) in self.propose(plan.clone()).iter().zip(&plan) {
            let is_move = |it| !moves(std::slice::from_ref(it)).is_empty();
            let is_overtaken =
                discriminant(command) != discriminant(&plan[0]) && !is_move(&plan[0]);
            assert!(outcome.is_ok() || is_overtaken, "{command:?}: {outcome:?}");
        }
        plan
    }

    /// Returns all that is planned meanwhile.
    pub fn wait(&mut self, span_ms: u64) -> Vec<Command> {
        (0..span_ms / STEP_MS).flat_map(|_| self.step()).collect()
    }
}

pub fn moves(plan: &[Command]) -> Vec<GroupId> {
    let moved = plan.iter().filter_map(|command| match command {
        Command::Reseat { group, .. }
        | Command::Succeed { group, .. }
        | Command::Widen(group, _) => Some(*group),
        _ => None,
    });
    moved.collect()
}
