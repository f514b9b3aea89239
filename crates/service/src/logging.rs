//! Structured logs on stderr, so that stdout carries only results.
//!
//! Whatever reads stderr can stall, as a container's log driver does while its collector is away. A command then waits for it,
//! like any other. A server must not, so its lines go through a queue, which drops them when it is full.

use std::io::{IsTerminal, stderr};
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::EitherWriter;

use crate::ConfigError;

const VARIABLE: &str = "TALLYLINE_LOG";
/// A few megabytes.
const QUEUED_LINES: usize = 8192;
/// How long a server that is ending waits for stderr.
const LAST_WORDS: Duration = Duration::from_secs(2);

static QUEUE: OnceLock<(NonBlocking, Mutex<Option<WorkerGuard>>)> = OnceLock::new();

/// Starts logging what passes `filter`: text on a terminal, otherwise one JSON object a line.
///
/// `TALLYLINE_LOG` replaces the filter with another, such as `debug` or `info,tallyline_link=debug`.
/// Calls after the first do nothing.
pub fn init_at(filter: &str) -> Result<(), ConfigError> {
    let filter = match std::env::var_os(VARIABLE).filter(|given| !given.is_empty()) {
        Some(given) => parse(&given.to_string_lossy()).map_err(|why| ConfigError::new(VARIABLE, why))?,
        None => EnvFilter::new(format!("rustls_platform_verifier=off,{filter}")),
    };
    // Turn off the subscriber's own error reports. It would print them to the very stream that cannot be written, and panic.
    let logs =
        tracing_subscriber::fmt().log_internal_errors(false).with_env_filter(filter).with_writer(writer);
    let _already_started =
        if stderr().is_terminal() { logs.try_init() } else { logs.json().flatten_event(true).try_init() };
    Ok(())
}

/// The library takes a word that is no level for the name of a module, so a misspelt level would silence the whole log.
fn parse(filter: &str) -> Result<EnvFilter, String> {
    let parts = Vec::from_iter(filter.split(',').map(str::trim).filter(|part| !part.is_empty()));
    let ends_in_a_level =
        |part: &str| part.rsplit('=').next().is_some_and(|it| it.parse::<LevelFilter>().is_ok());
    if let Some(part) = parts.iter().find(|part| !ends_in_a_level(part)) {
        return Err(format!(
            "`{part}` names no level; give off, error, warn, info, debug or trace, as in `info,tallyline_link=debug`"
        ));
    }
    EnvFilter::try_new(parts.join(",")).map_err(|error| error.to_string())
}

/// From now on, nothing that is written to [`writer`] waits for stderr, and nor does a panic.
pub fn never_wait() {
    QUEUE.get_or_init(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            last_words(|| report(panic), || std::process::abort());
        }));
        let (queue, worker) = NonBlockingBuilder::default()
            .thread_name("log")
            .buffered_lines_limit(QUEUED_LINES)
            .finish(stderr());
        (queue, Mutex::new(Some(worker)))
    });
}

/// Stderr, or a server's queue for it. Write each line at once, since the queue keeps or drops a write whole.
pub fn writer() -> impl std::io::Write {
    QUEUE.get().map_or(EitherWriter::A(stderr()), |(queue, _)| EitherWriter::B(queue.clone()))
}

/// Writes out the queue, for a process that is about to end, and then lets it `say` why on stderr itself. If a server's stderr
/// does not take all that soon, another thread calls `end`.
pub fn last_words(say: impl FnOnce(), end: impl FnOnce() + Send + 'static) {
    let Some((_, worker)) = QUEUE.get() else { return say() };
    let (_saying, said) = std::sync::mpsc::channel::<()>();
    let _or_else_wait = std::thread::Builder::new().spawn(move || {
        if said.recv_timeout(LAST_WORDS) == Err(std::sync::mpsc::RecvTimeoutError::Timeout) {
            end();
        }
    });
    drop(worker.lock().take());
    say();
}

/// How many lines the queue has had no room for.
pub(crate) fn dropped_lines() -> u64 {
    QUEUE.get().map_or(0, |(queue, _)| queue.error_counter().dropped_lines() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_is_refused_unless_each_part_has_a_level() {
        for good in ["debug", "INFO", "info, tallyline_link=debug,", "tallyline_link=off"] {
            parse(good).unwrap();
        }
        for bad in ["debgu", "warning", "info,tallyline_link=loud", "info;debug"] {
            assert!(parse(bad).unwrap_err().contains("names no level"), "{bad}");
        }
    }
}
