//! Binds a data folder to one validator of one network.
//!
//! The log is unsigned, and a signature covers the network's id. Started on another network's folder, a validator would
//! sign that log again under the new id, and so make evidence against itself.

use tallyline_protocol::{Network, ValidatorIndex};
use tallyline_store::Disk;

use crate::Error;

const SUFFIX: &str = ".owner";

/// Claims an unused folder, or checks that a used one is this validator's. The claim is the name of an empty file, which
/// cannot be torn, and it is durable before the log's first file is made.
pub(crate) fn claim(disk: &dyn Disk, network: &Network, validator: ValidatorIndex) -> Result<(), Error> {
    let (ours, names) = (format!("validator-{validator}-of-{}", network.id()), disk.list()?);
    let owners: Vec<_> = names.iter().filter_map(|name| name.strip_suffix(SUFFIX)).collect();
    if let Some(other) = owners.iter().find(|&&owner| owner != ours) {
        return Err(Error::OtherOwner { found: (*other).to_owned(), ours });
    }
    if owners.is_empty() {
        if names.iter().any(|name| name.ends_with(".log")) {
            return Err(Error::NoOwner);
        }
        disk.create(&format!("{ours}{SUFFIX}"))?;
    }
    Ok(disk.sync()?)
}
