//! Structured logs on stderr, so that stdout carries only results.

use std::io::{IsTerminal, stderr};

use tracing_subscriber::EnvFilter;

/// Starts logging what passes `filter`: text on a terminal, otherwise one JSON object a line.
///
/// `TALLYLINE_LOG` replaces the filter with another, such as `debug` or `info,tallyline_link=debug`.
/// Calls after the first do nothing.
pub fn init_at(filter: &str) {
    let filter = EnvFilter::try_from_env("TALLYLINE_LOG")
        .unwrap_or_else(|_| EnvFilter::new(format!("rustls_platform_verifier=off,{filter}")));
    // Turn off the subscriber's own error reports. It would print them to the very stream that cannot be written, and panic.
    let logs =
        tracing_subscriber::fmt().log_internal_errors(false).with_env_filter(filter).with_writer(stderr);
    let _already_started =
        if stderr().is_terminal() { logs.try_init() } else { logs.json().flatten_event(true).try_init() };
}
