//! An exported folder as one string of bytes: its files in a fixed order, with a marker between them.

use std::path::Path;

use tallyline_audit::{Cut, Export, Fault, Goal, Progress, Records, Source, Wanted};
use tallyline_protocol::{Body, Sequence, ValidatorIndex};

use crate::{HISTORY, LIAR, network};

/// A marker, unlike a length, lets the fuzzer grow or shrink one file and leave the rest whole.
const MARKER: &[u8] = b"\n<FILE>\n";
const FILES: [&str; 9] = [
    "export.json",
    "bodies.bin",
    "index/bookmarks",
    "logs/0.bin",
    "logs/1.bin",
    "logs/2.bin",
    "logs/3.bin",
    "logs/4.bin",
    "logs/5.bin",
];

/// The history, with the liar's other branch.
pub struct Forked;

impl Source for Forked {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        if validator.0 != LIAR {
            return HISTORY.records(validator, from);
        }
        Ok(Box::new([Ok(HISTORY.fork.clone())].into_iter().skip(from.0 as usize)))
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        let bundles = [&HISTORY.bundle, &HISTORY.rejected];
        let body = |wanted: &Wanted| {
            bundles.iter().find(|it| it.root() == wanted.bundle).map(|it| it.body().clone())
        };
        Ok(wanted.iter().map(body).collect())
    }
}

/// An export of the whole history, one of the fork, and one that stops early.
pub fn seeds() -> Vec<Vec<u8>> {
    let heads = HISTORY.logs.iter().map(|[first, _]| Some(first.seal)).take(4).chain([None, None]).collect();
    let early = Cut::new(network(), heads);
    let pack = |(source, goal): (&dyn Source, Goal)| {
        let folder = tempfile::tempdir().unwrap();
        let mut export = Export::open_or_create(network(), folder.path()).unwrap();
        export.extend(network(), &[source], goal, &Progress::default()).unwrap();
        let mut files = FILES.map(|name| std::fs::read(folder.path().join(name)).unwrap_or_default());
        files[0].retain(|byte| !byte.is_ascii_whitespace());
        files.join(MARKER)
    };
    let exports: [(&dyn Source, _); 3] =
        [(&*HISTORY, Goal::Newest), (&Forked, Goal::Newest), (&*HISTORY, Goal::Cut(&early))];
    exports.map(pack).into()
}

/// Writes the files.
pub fn unpack(mut bytes: &[u8], folder: &Path) {
    for name in ["logs", "index"] {
        std::fs::create_dir(folder.join(name)).unwrap();
    }
    for name in FILES {
        let end = bytes.windows(MARKER.len()).position(|window| window == MARKER).unwrap_or(bytes.len());
        std::fs::write(folder.join(name), &bytes[..end]).unwrap();
        bytes = bytes.get(end + MARKER.len()..).unwrap_or_default();
    }
}
