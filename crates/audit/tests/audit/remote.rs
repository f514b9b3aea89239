//! What it costs to ask an archive.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tallyline_audit::{Archive, Error, Export, Fault, Goal, Progress, Records, Source, Wanted};
use tallyline_link::Listener;
use tallyline_protocol::sample::{Sample, archive_at, key};
use tallyline_protocol::wire::{FromArchive, MAX_FRAME_BYTES, ToArchive};
use tallyline_protocol::{Body, BundleRoot, Sequence, ServiceInfo, ValidatorIndex};

use crate::transcript::Transcript;

/// An hour's hole has hundreds of thousands of records, and a liar's can have no end.
#[test]
fn the_far_side_of_a_hole_is_found_in_one_question_however_long_the_hole_is() {
    const FAR_SIDE: Sequence = Sequence(500);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (identity, any) = (key(1, "archive-link", 0), "127.0.0.1:0".parse().unwrap());
    let listener = runtime.block_on(Listener::bind(any, &identity, MAX_FRAME_BYTES)).unwrap();
    let address = listener.local_addr().to_string();
    let info = ServiceInfo { address, link_key: identity.public(), ..archive_at(String::new()) };
    let mut head = Sample::new(1, 6).record(0, None, Sample::EPOCH, Vec::new());
    head.seal.header.sequence = FAR_SIDE;

    let questions = Arc::new(AtomicUsize::new(0));
    let asked = questions.clone();
    runtime.spawn(async move {
        let (mut requests, mut answers) = listener.accept().await.split();
        while let Ok(request) = requests.next().await {
            asked.fetch_add(usize::from(request != ToArchive::Heads), Relaxed);
            let answer = match request {
                ToArchive::Heads => FromArchive::Heads(vec![Some(head.seal)]),
                ToArchive::FirstHeld(_) => FromArchive::FirstHeld(vec![Some(FAR_SIDE)]),
                ToArchive::Records(_, FAR_SIDE) => FromArchive::Records(vec![head.clone()]),
                _ => FromArchive::Records(Vec::new()),
            };
            answers.send(&answer).await.unwrap();
        }
    });
    let found = Archive::new(&info, runtime.handle().clone()).first_held(ValidatorIndex(0), Sequence(3));
    assert_eq!((found, questions.load(Relaxed)), (Ok(Some(FAR_SIDE)), 1));
}

#[test]
fn an_archive_that_hangs_up_is_asked_again_but_not_for_ever() {
    for hang_ups in [1, 2, 5, 6] {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (identity, any) = (key(1, "archive-link", 0), "127.0.0.1:0".parse().unwrap());
        let listener = runtime.block_on(Listener::bind(any, &identity, MAX_FRAME_BYTES)).unwrap();
        let address = listener.local_addr().to_string();
        let info = ServiceInfo { address, link_key: identity.public(), ..archive_at(String::new()) };
        runtime.spawn(async move {
            for link in 0.. {
                let (mut requests, mut answers) = listener.accept().await.split();
                tokio::spawn(async move {
                    while let Ok(request) = requests.next::<ToArchive>().await {
                        let answer = match request {
                            ToArchive::Heads => FromArchive::Heads(Vec::new()),
                            _ if link < hang_ups => break,
                            _ => FromArchive::Body(BundleRoot([0; 32]), None),
                        };
                        answers.send(&answer).await.unwrap();
                    }
                });
            }
        });
        // The first try is on link 0, after the heads.
        let wanted =
            Wanted { validator: ValidatorIndex(1), sequence: Sequence(0), bundle: BundleRoot([0; 32]) };
        let bodies = Archive::new(&info, runtime.handle().clone()).bodies(&[wanted]);
        assert_eq!(bodies.is_ok(), hang_ups <= 5, "{bodies:?}");
    }
}

/// Validators that have pruned every record below this one.
struct Pruned<'a>(&'a Transcript, u64);

impl Source for Pruned<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        if from.0 < self.1 { Err(Fault::Pruned) } else { self.0.records(validator, from) }
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        self.0.bodies(wanted)
    }
}

/// Exports from validators that have pruned `pruned` records, and from an archive that holds `held(n)` of each log when it is
/// asked for its heads for the nth time. Returns where each log ends.
fn export_beside_a_growing_archive(
    seals: u64,
    pruned: u64,
    held: fn(usize) -> usize,
) -> Result<Vec<u64>, Error> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (identity, any) = (key(1, "archive-link", 0), "127.0.0.1:0".parse().unwrap());
    let listener = runtime.block_on(Listener::bind(any, &identity, MAX_FRAME_BYTES)).unwrap();
    let address = listener.local_addr().to_string();
    let info = ServiceInfo { address, link_key: identity.public(), ..archive_at(String::new()) };
    let transcript = Transcript::busy(seals);
    let shared = Arc::new((transcript.logs.clone(), AtomicUsize::new(0)));
    runtime.spawn(async move {
        loop {
            let ((mut requests, mut answers), shared) = (listener.accept().await.split(), shared.clone());
            tokio::spawn(async move {
                let (logs, asked) = &*shared;
                while let Ok(request) = requests.next().await {
                    let answer = match request {
                        ToArchive::Heads => {
                            let last = held(asked.fetch_add(1, Relaxed) + 1).min(seals as usize) - 1;
                            FromArchive::Heads(logs.iter().map(|log| Some(log[last].seal)).collect())
                        }
                        ToArchive::Records(validator, from) => {
                            FromArchive::Records(logs[validator.as_usize()][from.0 as usize..].to_vec())
                        }
                        _ => return,
                    };
                    answers.send(&answer).await.unwrap();
                }
            });
        }
    });
    let (network, folder) = (transcript.network(), tempfile::tempdir().unwrap());
    let (validators, archive) = (Pruned(&transcript, pruned), Archive::new(&info, runtime.handle().clone()));
    let mut export = Export::open_or_create(network, folder.path()).unwrap();
    export.extend(network, &[&validators, &archive], Goal::Newest, &Progress::default())?;
    Ok(network.validators().map(|(validator, _)| export.cut().end(validator).0).collect())
}

#[test]
fn what_validators_prune_while_an_archive_is_being_read_comes_from_that_archive() {
    let held = |asked| if asked == 1 { 4 } else { 10 };
    assert_eq!(export_beside_a_growing_archive(12, 8, held).unwrap(), [12; 6]);
}

#[test]
fn an_archive_is_followed_for_as_long_as_the_audit_gains_on_it() {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (identity, any) = (key(1, "archive-link", 0), "127.0.0.1:0".parse().unwrap());
    let listener = runtime.block_on(Listener::bind(any, &identity, MAX_FRAME_BYTES)).unwrap();
    let address = listener.local_addr().to_string();
    let info = ServiceInfo { address, link_key: identity.public(), ..archive_at(String::new()) };
    let mut head = Sample::new(1, 6).record(0, None, Sample::EPOCH, Vec::new());
    runtime.spawn(async move {
        let ((mut requests, mut answers), mut growth) = (listener.accept().await.split(), (301..=340).rev());
        while let Ok(request) = requests.next::<ToArchive>().await {
            let answer = if request == ToArchive::Heads {
                head.seal.header.sequence.0 += growth.next().unwrap_or(0);
                FromArchive::Heads(vec![Some(head.seal)])
            } else {
                FromArchive::Records(vec![head.clone(); 50])
            };
            answers.send(&answer).await.unwrap();
        }
    });
    let archive = Archive::new(&info, runtime.handle().clone());
    let read_on = |from, _| from + archive.records(ValidatorIndex(0), Sequence(from)).unwrap().count() as u64;
    assert_eq!((0..50).fold(0, read_on), 1 + (301..=340).sum::<u64>());
}

#[test]
fn an_archive_that_grows_and_never_reaches_the_validators_is_not_followed_for_ever() {
    let ends = export_beside_a_growing_archive(120, 120, |asked| asked);
    assert!(matches!(ends, Err(Error::TooFewLogs { read: 0, .. })), "{ends:?}");
}

/// As on a narrow line, where no request is answered in full in the time that it is given.
#[test]
fn bodies_are_fetched_from_an_archive_whose_every_answer_is_cut_short() {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (identity, any) = (key(1, "archive-link", 0), "127.0.0.1:0".parse().unwrap());
    let listener = runtime.block_on(Listener::bind(any, &identity, MAX_FRAME_BYTES)).unwrap();
    let address = listener.local_addr().to_string();
    let info = ServiceInfo { address, link_key: identity.public(), ..archive_at(String::new()) };
    let transcript = Transcript::busy(90);
    let shared = Arc::new((transcript.logs.clone(), transcript.bodies.clone()));
    runtime.spawn(async move {
        loop {
            let ((mut requests, mut answers), shared) = (listener.accept().await.split(), shared.clone());
            tokio::spawn(async move {
                let (logs, bodies) = &*shared;
                while let Ok(request) = requests.next().await {
                    let answer = match request {
                        ToArchive::Heads => {
                            FromArchive::Heads(logs.iter().map(|log| Some(log.last()?.seal)).collect())
                        }
                        ToArchive::Records(validator, from) => {
                            FromArchive::Records(logs[validator.as_usize()][from.0 as usize..].to_vec())
                        }
                        ToArchive::Bodies(roots) => {
                            let body = bodies.get(&roots[0]).cloned();
                            return answers.send(&FromArchive::Body(roots[0], body)).await.unwrap();
                        }
                        _ => return,
                    };
                    answers.send(&answer).await.unwrap();
                }
            });
        }
    });
    let (network, cut) = (transcript.network(), transcript.cut());
    for goal in [Goal::Newest, Goal::Cut(&cut)] {
        let (folder, archive) = (tempfile::tempdir().unwrap(), Archive::new(&info, runtime.handle().clone()));
        let mut export = Export::open_or_create(network, folder.path()).unwrap();
        export.extend(network, &[&archive], goal, &Progress::default()).unwrap();
        assert_eq!(export.cut(), &cut);
    }
}

#[test]
fn a_log_does_not_wait_for_an_archives_slow_answer_about_another() {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (identity, any) = (key(1, "archive-link", 0), "127.0.0.1:0".parse().unwrap());
    let listener = runtime.block_on(Listener::bind(any, &identity, MAX_FRAME_BYTES)).unwrap();
    let address = listener.local_addr().to_string();
    let info = ServiceInfo { address, link_key: identity.public(), ..archive_at(String::new()) };
    let (steps, taken) = std::sync::mpsc::channel();
    runtime.spawn(async move {
        loop {
            let ((mut requests, mut answers), steps) = (listener.accept().await.split(), steps.clone());
            tokio::spawn(async move {
                while let Ok(request) = requests.next().await {
                    let answer = if let ToArchive::FirstHeld(logs) = request {
                        _ = steps.send("asked");
                        if logs.len() == 1 {
                            tokio::time::sleep(std::time::Duration::from_secs(2)).await;
                        }
                        _ = steps.send("answered");
                        FromArchive::FirstHeld(vec![None; logs.len()])
                    } else {
                        FromArchive::Heads(Vec::new())
                    };
                    _ = answers.send(&answer).await;
                }
            });
        }
    });
    let archive = &Archive::new(&info, runtime.handle().clone());
    let steps = std::thread::scope(|scope| {
        [0, 8].map(|log| {
            scope.spawn(move || archive.first_held(ValidatorIndex(log), Sequence(0)));
            taken.recv().unwrap()
        })
    });
    assert_eq!(steps, ["asked"; 2], "it waited its turn");
}

#[test]
fn logs_turn_to_the_next_source_while_a_dripping_archive_keeps_every_link_busy() {
    const LOGS: u16 = 41;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (identity, any) = (key(1, "archive-link", 0), "127.0.0.1:0".parse().unwrap());
    let listener = runtime.block_on(Listener::bind(any, &identity, MAX_FRAME_BYTES)).unwrap();
    let address = listener.local_addr().to_string();
    let info = ServiceInfo { address, link_key: identity.public(), ..archive_at(String::new()) };
    let (mut transcript, asked) = (Transcript::new(LOGS.into()), Arc::new(AtomicUsize::new(0)));
    (0..LOGS).for_each(|validator| transcript.seal(validator, Vec::new()));
    let (cut, counter) = (transcript.cut(), asked.clone());
    let heads = cut.heads.clone();
    runtime.spawn(async move {
        loop {
            let (mut requests, mut answers) = listener.accept().await.split();
            let (heads, counter) = (heads.clone(), counter.clone());
            tokio::spawn(async move {
                while let Ok(request) = requests.next().await {
                    let answer = if let ToArchive::Records(..) = request {
                        counter.fetch_add(1, Relaxed);
                        tokio::time::sleep(std::time::Duration::from_secs(7)).await;
                        FromArchive::Records(Vec::new())
                    } else {
                        FromArchive::Heads(heads.clone())
                    };
                    _ = answers.send(&answer).await;
                }
            });
        }
    });
    let (archive, folder) = (Archive::new(&info, runtime.handle().clone()), tempfile::tempdir().unwrap());
    crate::exports::extend(transcript.network(), folder.path(), &[&archive, &transcript], Goal::Cut(&cut))
        .unwrap();
    assert!(asked.load(Relaxed) < LOGS.into(), "every log waited its turn");
}
