//! The operator's bearer tokens, and what each may do.
//!
//! A file is read again whenever it has changed, so a token works, or stops working, from the next request on.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use axum::extract::{self, State};
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tallyline_protocol::Retry;
use tallyline_service::{ConfigError, Problem, read_private};

use crate::Config;
use crate::teller::Request;

const MIN_TOKEN_BYTES: usize = 16;

/// Some of the things that a token may do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scopes(u8);

/// Every file of tokens that the config names.
#[derive(Clone)]
pub struct Tokens(Arc<[TokenFile]>);

struct TokenFile {
    path: PathBuf,
    scopes: Scopes,
    /// Hashes are compared, so that the time taken says nothing about a token.
    read: Mutex<Option<(Version, Vec<[u8; 32]>)>>,
}

/// A file's inode, its length, and when it last changed.
type Version = (u64, u64, i64, i64);

impl Scopes {
    /// Events, statements and the list of accounts.
    pub const READ: Self = Self(1);
    /// Deposits and withdrawals.
    pub const MONEY: Self = Self(2);
    /// Opening, freezing and closing accounts, and their keys and limits.
    pub const CONTROL: Self = Self(4);
    const ALL: Self = Self(7);

    pub const fn or(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// The one that an order needs.
    pub fn of(request: &Request) -> Self {
        match request {
            Request::Move(..) | Request::Return(..) => Self::MONEY,
            Request::Open { .. } | Request::Change(..) => Self::CONTROL,
            Request::Boundary(..) | Request::Unrecorded(_) => Self::READ,
        }
    }

    /// Fails unless it has one of those that would do.
    pub fn require(self, any_of: Self) -> Result<(), Problem> {
        if self.0 & any_of.0 != 0 {
            return Ok(());
        }
        let keys = [
            (Self::READ, "`read_token`"),
            (Self::MONEY, "`money_token`"),
            (Self::CONTROL, "`control_token`"),
        ];
        let keys = Vec::from_iter(keys.iter().filter(|(it, _)| it.0 & any_of.0 != 0).map(|(_, key)| *key));
        let detail = format!("this needs a token from the bank's {}, so nothing was done", keys.join(" or "));
        Err(Problem::new(StatusCode::FORBIDDEN, "out_of_scope", Retry::No, detail))
    }
}

impl Tokens {
    /// Fails if a file cannot be used, or if none has a token. A file that has been removed has none, as while the bank runs.
    pub fn load(config: &Config) -> Result<Self, ConfigError> {
        let files = [
            (Some(&config.operator_token), Scopes::ALL),
            (config.read_token.as_ref(), Scopes::READ),
            (config.money_token.as_ref(), Scopes::MONEY),
            (config.control_token.as_ref(), Scopes::CONTROL),
        ];
        let file = |(path, scopes): (Option<&PathBuf>, _)| {
            Some(TokenFile { path: path?.clone(), scopes, read: Mutex::default() })
        };
        let tokens = Self(files.into_iter().filter_map(file).collect());
        let (there, missing): (Vec<_>, Vec<_>) =
            tokens.0.iter().partition(|it| !matches!(it.path.try_exists(), Ok(false)));
        for file in &missing {
            tracing::warn!(file = %file.path.display(), "a file of tokens is missing, and so gives none");
        }
        if there.iter().map(|it| it.hashes().map(|all| all.len())).sum::<Result<usize, _>>()? == 0 {
            tokens.check_files()?;
            return Err(ConfigError::new(&config.operator_token, "there is no token in it"));
        }
        Ok(tokens)
    }

    /// Fails if a file cannot be used, or is missing.
    pub fn check_files(&self) -> Result<(), ConfigError> {
        self.0.iter().try_for_each(|it| it.hashes().map(drop))
    }

    /// Whether the request shows any of the tokens.
    pub fn is_in(&self, headers: &HeaderMap) -> bool {
        self.scopes(headers) != Scopes::default()
    }

    /// A token that is in several files has the scopes of them all.
    fn scopes(&self, headers: &HeaderMap) -> Scopes {
        let token = headers.get(AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
        let Some(hash) = token.map(|it| Sha256::digest(it).into()) else { return Scopes::default() };
        self.0.iter().filter(|it| it.has(&hash)).fold(Scopes::default(), |all, it| all.or(it.scopes))
    }
}

impl TokenFile {
    fn hashes(&self) -> Result<Vec<[u8; 32]>, ConfigError> {
        let text = read_private(&self.path)?;
        // An operator's token that is alone in its file may be any text, as it always could.
        let is_free = self.scopes == Scopes::ALL && text.trim().lines().count() == 1;
        let hash = |(line, token): (usize, &str)| {
            let reason = match token.len() {
                ..MIN_TOKEN_BYTES => format!("can be guessed: it needs at least {MIN_TOKEN_BYTES} characters"),
                _ if is_plain(token) || is_free => return Ok(Sha256::digest(token).into()),
                _ => "may have only letters, digits and `-._~+/`, and `=` at its end; begin a comment's line with `#`".to_owned(),
            };
            Err(ConfigError::new(&self.path, format!("the token on line {line} {reason}")))
        };
        token_lines(&text).map(hash).collect()
    }

    /// A file that is missing or cannot be used has no token.
    fn has(&self, hash: &[u8; 32]) -> bool {
        let version = self.path.metadata().map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec())).ok();
        let mut read = self.read.lock();
        if read.as_ref().map(|(it, _)| *it) != version {
            let had_tokens = read.take().is_some();
            match self.hashes() {
                Ok(hashes) => *read = version.map(|it| (it, hashes)),
                Err(error) if had_tokens => tracing::error!(%error, "the tokens in this file no longer work"),
                Err(_) => {}
            }
        }
        read.as_ref().is_some_and(|(_, hashes)| hashes.contains(hash))
    }
}

/// The lines of a file of tokens that are neither blank nor comments, with their numbers.
pub fn token_lines(text: &str) -> impl Iterator<Item = (usize, &str)> {
    (1..).zip(text.lines().map(str::trim)).filter(|(_, line)| !(line.is_empty() || line.starts_with('#')))
}

/// Whether it is spelt as RFC 6750 has a bearer token. A note, a quoted token or `TOKEN=…` is not.
fn is_plain(token: &str) -> bool {
    token.trim_end_matches('=').bytes().all(|it| it.is_ascii_alphanumeric() || b"-._~+/".contains(&it))
}

/// Lets a request pass if its token has one of the scopes, and gives its handler all that the token has.
pub async fn authorize(
    State((tokens, any_of)): State<(Tokens, Scopes)>,
    mut request: extract::Request,
) -> Result<extract::Request, Response> {
    let scopes = tokens.scopes(request.headers());
    if scopes == Scopes::default() {
        let problem = Problem::new(
            StatusCode::UNAUTHORIZED,
            "unauthorized",
            Retry::No,
            "this needs the operator's token",
        );
        return Err(([(WWW_AUTHENTICATE, "Bearer")], problem).into_response());
    }
    scopes.require(any_of).map_err(IntoResponse::into_response)?;
    request.extensions_mut().insert(scopes);
    Ok(request)
}
