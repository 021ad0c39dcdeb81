# Finds that are yet to be fixed

Testers, which are models, showed each on the real programs, with a control. Causes are from reading. Each gets an entry in `bugs/` with its fix. The README has the older open bugs.

| Tester's part | Trigger and effect | Cause |
|---|---|---|
