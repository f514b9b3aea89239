# The explorer

**One committed file.** The archive must build without Node, yet verify with the SDK. Building the page in `build.rs` needs
Node; compiling the Rust verifier to WebAssembly needs another target, and would lose the second implementation. So esbuild
makes one HTML file of about 105 kB, it is committed, and a test rebuilds it and compares. Its content security policy allows
only its own script and style and calls to its own origin. Preact escapes references and names, which strangers choose.

**The grid.** A table of 150 rows does not fit a screen. Tiles do, in rows of a round number so that each keeps its place.
Healthy ones are pale, and the rest have a mark as well as a colour. The first look at a real network showed all 150 marked
with a recent gap, because every log begins by declaring one. That one is now left out.

**The time axis** is fitted to the middle half of the votes and the sway range, with far votes piled at its ends. In the
README's picture the honest votes span about 120 ms and three wrong clocks span 4 s, so a plain axis would give the honest
ones 3% of its width.

**What it cannot do.** The page and its network file come from the archive, so a lying archive could serve a lying page. It
says so, and points to `tallyline verify`.

The picture is of a real `tallyline-lab run` on one machine: 150 validators sealing every 100 ms, 300 payments a second. It
is not a measurement.
