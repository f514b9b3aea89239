//! A second copy of what only this archive has in a period.
//!
//! Any other archive can give a bundle or a record again, but not the very bytes of an outcome or a posted receipt. So those are
//! stored once more, apart from their period. With them and another archive, a period whose object is lost is mended, packed and
//! stored again, with no salvage.

use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyline_cold::{ColdFile, in_a_hurry};

use crate::address::Address;
use crate::disk::PeriodFile;
use crate::error::Result;
use crate::store::Store;

/// The thread that mends also packs, so it waits no longer than this for one.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Spare {
    /// Another journal may have a period of the same name.
    period: ColdFile,
    entries: Vec<(Address, Vec<u8>)>,
}

/// Each journal's has its own, since the name of a piece is a hash.
fn name_of(period: &ColdFile) -> Option<String> {
    Some(format!("spares/{}", period.hashes().first()?))
}

pub(super) fn store(store: &Store, period: &PeriodFile, stored: &ColdFile) -> Result<()> {
    let Some((spares, name)) = store.cold.spares().zip(name_of(stored)) else { return Ok(()) };
    let spare = Spare { period: stored.clone(), entries: store.journal.own_entries(period)? };
    Ok(spares.put_sealed(&name, &spare)?)
}

impl Store {
    /// Writes back the damaged entries of a period that its spare has. Earlier releases stored none.
    pub fn mend_from_spare(&self, period: &PeriodFile) -> Result<()> {
        let stored = self.journal.tier.as_ref().and_then(|tier| tier.stored().remove(&period.name));
        let Some((spares, stored)) = self.cold.spares().zip(stored) else { return Ok(()) };
        let read = |name: String| -> io::Result<Option<Spare>> {
            in_a_hurry(PATIENCE, || true, || spares.read_sealed(&name))
        };
        let spare = name_of(&stored).map_or(Ok(None), read)?.filter(|it| it.period == stored);
        for (address, bytes) in spare.into_iter().flat_map(|it| it.entries) {
            let end = self.journal.damage.lock().end_of(address);
            end.map_or(Ok(()), |_| self.journal.write_back_bytes(address..period.addresses.end, &bytes))?;
        }
        Ok(())
    }
}
