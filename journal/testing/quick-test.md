# The quick test

**The problem.** The README's only test command took 24 minutes on 32 cores, by estimate three to six hours on two, and could call `sudo apt-get`. When it failed, its last lines did not always name the test.

| Option | Verdict |
|---|---|
| `cargo test -p` for the crates of rules | Cargo then chooses other features for tokio and others, so whoever goes on to the full test compiles most dependencies twice. |
| `cargo test --workspace --lib` | It compiles a test program for every crate, and Cargo cannot choose among libraries' tests by name. |
| `cargo-nextest` with a profile | It must be installed first, and it compiles every test before it filters them. It runs only Rust's tests, so the scheduler would stay for the other three runners. Not tried. |
| **`--workspace` with the names of the rules' test programs, a few seeds, and the demo** | Chosen. The full test reuses all that it compiles, and the names come from `cargo metadata`, so a new test file is included unasked. |

On two cores of a crowded machine, once compiled, it took 116 s: 96 for the rules, 11 for 240 seeds of four kinds, and 6 for the demo. Compiling was not timed on two cores.
It leaves out the tests inside source files, and everything that needs Node or Python.

The full test now runs one lane for each six cores, since four lanes of real networks on two cores only made time-outs. A failed run ends with the lines in which any of the four runners names a failed test.

Building the demo from nothing in the `dev` profile took 41 CPU-minutes beside other work, and a release build of every program 48. So the profile saves little by itself: the gain is what the demo and the test share.
