//! Turning an error into a message and an exit code.

use std::fmt;
use std::io::Write;

use tallyline_service::config::Unusable;
use tallyline_service::logging;

/// The command cannot be carried out as it was given. Exits with 2, as clap's own errors do.
#[derive(Debug)]
pub struct Usage(pub String);

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Usage {}

/// Ends the process, having said what went wrong. A file of settings that cannot be used is bad usage too.
pub fn with(outcome: anyhow::Result<()>) -> ! {
    let is_bad_usage =
        |error: &anyhow::Error| error.chain().any(|cause| cause.is::<Usage>() || cause.is::<Unusable>());
    let code = outcome.as_ref().map_or_else(|error| if is_bad_usage(error) { 2 } else { 1 }, |()| 0);
    let report = || {
        let _nowhere_left_to_say_so =
            outcome.or_else(|error| writeln!(std::io::stderr(), "error{}", causes(&error)));
    };
    logging::last_words(report, move || signal_hook::low_level::exit(code));
    now(code)
}

fn causes(error: &anyhow::Error) -> String {
    let mut message = String::new();
    // Many errors quote their cause as well as returning it.
    for cause in error.chain().map(ToString::to_string) {
        if !message.contains(&cause) {
            message = format!("{message}: {cause}");
        }
    }
    message
}

/// Ends the process without the C libraries' destructors. The TLS library's would take its random generator away from any
/// thread that is still shaking hands, and that thread would abort the process in place of this code.
pub fn now(code: i32) -> ! {
    let _nobody_is_left_to_tell = std::io::stdout().flush();
    signal_hook::low_level::exit(code)
}
