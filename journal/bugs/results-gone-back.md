# `status` called a cluster ready whose results had gone back

**Cause.** Five copies that go back to one moment agree with each other, and `status` compared them with nothing else.

**Fix.** It looks for each result that control has made final: among its group's notes, and failing that on each replica.

**Cost.** One read for each open group of files. Logs that rest since a start are left unread.

**Test.** `an_earlier_result_does_not_pass_for_the_final_one_if_all_copies_go_back`.
