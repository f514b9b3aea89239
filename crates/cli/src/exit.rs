//! Turning an error into a message and an exit code.

use std::fmt;
use std::io::Write;

use tallyline_service::config::Unusable;

/// The command cannot be carried out as it was given. Exits with 2, as clap's own errors do.
#[derive(Debug)]
pub struct Usage(pub String);

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Usage {}

/// Prints `error` with its causes. A file of settings that cannot be used is bad usage too.
pub fn report(error: &anyhow::Error) -> i32 {
    let mut message = String::new();
    // Many errors quote their cause as well as returning it.
    for cause in error.chain().map(ToString::to_string) {
        if !message.contains(&cause) {
            message = format!("{message}: {cause}");
        }
    }
    eprintln!("error{message}");
    let bad_usage = error.chain().any(|cause| cause.is::<Usage>() || cause.is::<Unusable>());
    if bad_usage { 2 } else { 1 }
}

/// Ends the process without the C libraries' destructors. The TLS library's would take its random generator away from any
/// thread that is still shaking hands, and that thread would abort the process in place of this code.
pub fn now(code: i32) -> ! {
    let _nobody_is_left_to_tell = std::io::stdout().flush();
    signal_hook::low_level::exit(code)
}
