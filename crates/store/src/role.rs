//! Whose data a folder holds, so that a slip in a config or a command never has one role write among another's files.
//!
//! It goes by the names that each role has always given its data. So it needs no mark that an older folder or a backup would lack.
//! Which validator, bank or wallet the data belongs to is for that role to check.

use std::io::{self, ErrorKind};
use std::path::Path;

use crate::format::names_in;
use crate::index::is_an_index_file;
use crate::name::SegmentId;
use crate::os_errors::at;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// A validator and its witness keep the same log, in the same files.
    Validator,
    Archive,
    Bank,
    Mirror,
    /// Wallets, exports and statements may share a folder.
    Client,
    /// A folder within another role's.
    Part,
}

impl Role {
    /// Fails if the folder has another role's data and none of this one's. A folder that two roles have already shared opens
    /// for both, or one of them would lose its data.
    pub fn check(self, folder: &Path) -> io::Result<()> {
        let roles = Self::all_in(folder)?;
        let Some(other) = roles.first().filter(|_| !roles.contains(&self)) else { return Ok(()) };
        let why = format!(
            "the folder holds {}, so it was left unchanged; name another for {}",
            other.data(),
            self.data()
        );
        Err(at(folder)(io::Error::new(ErrorKind::Unsupported, why)))
    }

    fn all_in(folder: &Path) -> io::Result<Vec<Self>> {
        let (names, mut roles) = (names_in(folder)?, Vec::new());
        let has_an_owner = names.iter().any(|name| is_an_owner(name));
        for name in &names {
            let has = |is_wanted: fn(&str) -> bool| {
                names_in(&folder.join(name)).is_ok_and(|names| names.iter().any(|name| is_wanted(name)))
            };
            roles.push(match (name.as_str(), SegmentId::parse(name)) {
                (_, Some(id)) if id.salt == 0 && !has_an_owner => Self::Mirror,
                (_, id) if id.is_some() || is_an_owner(name) => Self::Validator,
                ("journal", _) if has(is_a_journal_file) => Self::Archive,
                ("orders", _) if has(is_a_segment) => Self::Bank,
                ("books" | "statements", _) if has(is_an_index_file) => Self::Bank,
                ("books" | "statements", _) if has(is_a_report) => Self::Client,
                ("log", _) if has(is_a_segment) || has(is_a_report) => Self::Client,
                _ if is_a_report(name) => Self::Client,
                _ if is_a_journal_file(name) || is_an_index_file(name) => Self::Part,
                _ => continue,
            });
        }
        Ok(roles)
    }

    fn data(self) -> &'static str {
        match self {
            Self::Validator => "a validator's or a witness's log",
            Self::Archive => "an archive's data",
            Self::Bank => "a bank's data",
            Self::Mirror => "a copy of a bank's journal, or a log like it",
            Self::Client => "a wallet, an export or settlement statements",
            Self::Part => "an archive's journal or an index",
        }
    }
}

fn is_an_owner(name: &str) -> bool {
    name.starts_with("validator-") && name.ends_with(".owner")
}

fn is_a_segment(name: &str) -> bool {
    SegmentId::parse(name).is_some()
}

fn is_a_journal_file(name: &str) -> bool {
    name.strip_suffix(".journal").is_some_and(|at| at.len() == 16 && u64::from_str_radix(at, 16).is_ok())
}

fn is_a_report(name: &str) -> bool {
    matches!(name, "export.json" | "statement-000000.json")
}
