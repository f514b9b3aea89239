//! `tallyline member`: one bank's keys and configs.
//!
//! No config holds anything that is known only once the network file is assembled, so nobody edits one to join.

mod check;
mod init;

use anyhow::Result;

pub const EXAMPLES: &str = "Examples:
  tallyline member init --dir north --name north --validator validator.north.example --witness witness.internal
  tallyline member check --dir north";

/// The member's part of the network file, in its folder.
const PUBLIC_PART: &str = "public.toml";

#[derive(clap::Subcommand)]
pub enum Args {
    /// Make a member's secret keys, its nodes' configs, and its public part of the network file
    Init(Box<init::Args>),
    /// Check a member's keys and configs against the network file
    Check(check::Args),
}

pub fn run(args: Args) -> Result<()> {
    match args {
        Args::Init(args) => init::run(*args),
        Args::Check(args) => check::run(args),
    }
}
