//! The checks of votes that all of a shard's phones and tills share. With 150 validators a receipt's signatures cost as much as all else
//! that a phone does, and its till is shown the same ones a moment later.
//!
//! Every signature is checked by some process of the shard before any client believes it. The processes note in one file which proofs
//! hold, and which are being checked. A proof is known by a hash of all its keys, messages and signatures, so a torn or lost note
//! costs only a check.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use tallyline_protocol::{Digest, Domain, SignatureCheck};
use tokio::task::block_in_place;

/// Some seconds of a shard's receipts.
const SLOTS: u64 = 1 << 16;
/// Fewer signatures than this are checked at once, since waiting for company would cost more than it saves.
const MANY: usize = 32;
/// A process begins a batch only this often. Eight receipts have the same keys, and together cost three times what one does.
/// The wait is part of the measured latency.
const BETWEEN_BATCHES: Duration = Duration::from_millis(8);
/// How often and how many times a client looks whether another has finished, before it checks for itself.
const LOOK_EVERY: Duration = Duration::from_millis(3);
const LOOKS: usize = 30;

const BEING_CHECKED: u8 = 1;
const HOLDS: u8 = 2;
const IN_DOUBT: u8 = 3;

pub struct Checks {
    notes: File,
    /// When the last batch began, and the next if there is one.
    batches: Mutex<(Instant, Option<Batch>)>,
}

#[derive(Default)]
struct Batch {
    checks: Vec<SignatureCheck>,
    all_hold: Arc<OnceLock<bool>>,
}

impl Checks {
    /// Shares the checks of every process that opens the same file.
    pub fn open(file: &Path) -> Result<Self> {
        let notes = File::options().read(true).write(true).create(true).truncate(false).open(file)?;
        Ok(Self { notes, batches: Mutex::new((Instant::now(), None)) })
    }

    /// Whether every signature of these proofs holds. It may block for some milliseconds.
    pub fn all_hold(&self, proofs: &[Vec<SignatureCheck>]) -> bool {
        let mut new = Vec::from_iter(proofs.iter().map(|checks| (hash(checks), checks)));
        new.retain(|(name, _)| !self.says(name, HOLDS));
        if new.iter().all(|(_, checks)| checks.len() < MANY) {
            return self.check(&new, SignatureCheck::all_hold);
        }
        block_in_place(|| {
            let is_under_way = |_: &usize| new.iter().any(|(name, _)| self.says(name, BEING_CHECKED));
            (0..LOOKS).take_while(is_under_way).for_each(|_| sleep(LOOK_EVERY));
            new.retain(|(name, _)| !self.says(name, HOLDS));
            new.iter().for_each(|(name, _)| self.write(name, BEING_CHECKED));
            self.check(&new, |checks| self.hold_in_company(checks) || SignatureCheck::all_hold(checks))
        })
    }

    /// Notes the verdict of `all_hold` on these proofs, and returns it.
    fn check(
        &self,
        proofs: &[(Digest, &Vec<SignatureCheck>)],
        all_hold: impl Fn(&[SignatureCheck]) -> bool,
    ) -> bool {
        let checks = Vec::from_iter(proofs.iter().flat_map(|(_, checks)| checks.iter().copied()));
        let all_hold = checks.is_empty() || all_hold(&checks);
        proofs.iter().for_each(|(name, _)| self.write(name, if all_hold { HOLDS } else { IN_DOUBT }));
        all_hold
    }

    /// Whether the next batch holds, with these in it. Whoever comes first checks it.
    fn hold_in_company(&self, checks: &[SignatureCheck]) -> bool {
        let mut batches = self.batches.lock();
        let (due, is_first) = (batches.0 + BETWEEN_BATCHES, batches.1.is_none());
        let batch = batches.1.get_or_insert_default();
        batch.checks.extend(checks);
        let all_hold = batch.all_hold.clone();
        drop(batches);
        if is_first {
            sleep(due.saturating_duration_since(Instant::now()));
            let (_, batch) = std::mem::replace(&mut *self.batches.lock(), (Instant::now(), None));
            _ = all_hold.set(SignatureCheck::all_hold(&batch.expect("only the first takes it").checks));
        }
        *all_hold.wait()
    }

    fn says(&self, name: &Digest, state: u8) -> bool {
        let mut found = [0; 32];
        self.notes.read_exact_at(&mut found, place(name)).is_ok() && found == note(name, state)
    }

    fn write(&self, name: &Digest, state: u8) {
        let _or_it_is_checked_again = self.notes.write_all_at(&note(name, state), place(name));
    }
}

fn hash(checks: &[SignatureCheck]) -> Digest {
    let mut hasher = Domain::Vote.hasher();
    for SignatureCheck { key, domain, digest, signature } in checks {
        [&key.0[..], &[*domain as u8], &digest.0, &signature.0].into_iter().for_each(|it| hasher.update(it));
    }
    hasher.finish()
}

/// The state is in every byte, so no mixture of two notes passes for a third.
fn note(name: &Digest, state: u8) -> [u8; 32] {
    name.0.map(|byte| byte ^ state)
}

fn place(name: &Digest) -> u64 {
    32 * (u64::from_le_bytes(name.0.as_chunks().0[0]) % SLOTS)
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::SecretKey;

    use super::*;

    #[test]
    fn a_shared_check_vouches_for_no_other_and_a_bad_proof_spoils_no_good_one_in_its_batch() {
        let (file, [key, other]) =
            (tempfile::NamedTempFile::new().unwrap(), [1, 2].map(|it| SecretKey::from_seed([it; 32])));
        let processes = [(); 2].map(|()| Checks::open(file.path()).unwrap());
        let signed = |byte| {
            let (domain, digest) = (Domain::Vote, Digest([byte; 32]));
            SignatureCheck { key: key.public(), domain, digest, signature: key.sign(domain, &digest) }
        };
        for size in [1, MANY as u8] {
            let (good, first) = (Vec::from_iter((0..size).map(signed)), signed(0));
            let firsts = [
                first,
                SignatureCheck { key: other.public(), ..first },
                SignatureCheck { domain: Domain::Allowance, ..first },
                SignatureCheck { digest: Digest([99; 32]), ..first },
                SignatureCheck { signature: other.sign(Domain::Vote, &first.digest), ..first },
            ];
            for checks in &processes {
                std::thread::scope(|scope| {
                    for it in firsts {
                        let proof = [&[it], &good[1..]].concat();
                        scope.spawn(move || assert_eq!(checks.all_hold(&[proof]), it == first));
                    }
                });
                assert!(processes.iter().all(|it| it.says(&hash(&good), HOLDS)));
            }
        }
    }
}
