//! Writing a history on a thread of its own, so that formatting and the disk stay off the measured path.
//!
//! If the disk falls far behind, the observer waits for it. That shows as latency; no event is ever dropped.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;

use anyhow::Context;

use super::Event;

const BATCH_EVENTS: usize = 4096;
/// Some ten seconds of a reader's events at 120,000 payments a second.
const QUEUED_BATCHES: usize = 1024;

/// One file of a history, or nowhere.
pub struct Writer(Option<Open>);

struct Open {
    batch: Vec<Event>,
    batches: SyncSender<Vec<Event>>,
    thread: JoinHandle<io::Result<()>>,
}

/// A path for the observer `name` in `folder`, which leaves the files of earlier loads alone.
pub fn unused_file(folder: &Path, name: &str) -> PathBuf {
    let suffixes = std::iter::once(String::new()).chain((2..).map(|number| format!("-{number}")));
    let mut paths = suffixes.map(|suffix| folder.join(format!("{name}{suffix}.jsonl")));
    paths.find(|path| !path.exists()).expect("there is no end of numbers")
}

impl Writer {
    /// Starts a file, or discards every event if there is no `path`.
    pub fn create(path: Option<&Path>) -> anyhow::Result<Self> {
        let Some(path) = path else { return Ok(Self(None)) };
        let file = path.parent().map_or(Ok(()), std::fs::create_dir_all).and_then(|()| File::create(path));
        let file = file.with_context(|| format!("cannot write {}", path.display()))?;
        let (batches, queued) = sync_channel::<Vec<Event>>(QUEUED_BATCHES);
        let thread = std::thread::Builder::new().name("history".into()).spawn(move || {
            let mut out = BufWriter::with_capacity(1 << 20, file);
            for event in queued.into_iter().flatten() {
                serde_json::to_writer(&mut out, &event)?;
                out.write_all(b"\n")?;
            }
            out.flush()
        })?;
        Ok(Self(Some(Open { batch: Vec::new(), batches, thread })))
    }

    /// Appends an event. A failure to write it is reported by [`Self::finish`].
    pub fn record(&mut self, event: Event) {
        let Some(open) = &mut self.0 else { return };
        open.batch.push(event);
        if open.batch.len() == BATCH_EVENTS {
            let _failed =
                open.batches.send(std::mem::replace(&mut open.batch, Vec::with_capacity(BATCH_EVENTS)));
        }
    }

    /// Waits until every event is in the file.
    pub fn finish(self) -> anyhow::Result<()> {
        let Some(Open { batch, batches, thread }) = self.0 else { return Ok(()) };
        let _failed = batches.send(batch);
        drop(batches);
        thread.join().expect("the writer does not panic").context("cannot write the history")
    }
}
