//! Printing that cannot abort the program.
//!
//! The standard macros panic when a disk is full or a pipe is closed, perhaps between a payment and its receipt. These
//! take their names throughout the program, so that no command can use the others by mistake. A command goes on after a
//! failed print and does all its work, and then exits with 1.

use std::fmt::Arguments;
use std::io::{self, Write};
use std::sync::OnceLock;

use anyhow::{Result, bail};
use tallyline_service::logging;

/// The first failure to write to stdout. Nothing is written after it, so that the output has no hole.
static FAILURE: OnceLock<io::Error> = OnceLock::new();

macro_rules! println {
    () => { println!("") };
    ($($text:tt)*) => { $crate::output::result(format_args!($($text)*)) };
}

macro_rules! eprintln {
    ($($text:tt)*) => { $crate::output::remark(format_args!($($text)*)) };
}

pub fn result(line: Arguments) {
    if FAILURE.get().is_none()
        && let Err(error) = writeln!(io::stdout(), "{line}")
    {
        FAILURE.get_or_init(|| error);
    }
}

pub fn remark(line: Arguments) {
    let _nowhere_left_to_say_so = logging::writer().write_all(format!("{line}\n").as_bytes());
}

/// Fails if any result was not printed. A command that prints without end asks after each line.
pub fn check() -> Result<()> {
    if let Some(error) = FAILURE.get() {
        bail!("the work was done, so do not repeat a payment, but the output could not be written: {error}");
    }
    Ok(())
}
