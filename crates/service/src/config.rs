//! Reading config files. A misspelt key is an error, since ignoring it would silently run with a default.

use std::fmt::Display;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use tallyline_protocol::{explain_toml, pasted};

/// A config, key or network file that cannot be used. Retrying does not help; the operator must mend it.
#[derive(Debug, thiserror::Error)]
#[error("{}: {reason}", path.display())]
pub struct ConfigError {
    /// The file.
    pub path: PathBuf,
    /// What is wrong with it.
    #[source]
    pub reason: Unusable,
}

/// Why a file cannot be used. As a [`ConfigError`]'s source it shows through any error that wraps that one,
/// which is how a program knows to blame its set-up.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unusable(String);

impl ConfigError {
    /// Blames `path` for `reason`.
    pub fn new(path: impl AsRef<Path>, reason: impl Display) -> Self {
        Self { path: path.as_ref().to_owned(), reason: Unusable(reason.to_string()) }
    }
}

/// A node's config file.
pub trait NodeConfig: DeserializeOwned {
    /// Every file and folder that it names.
    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf>;

    /// Reads `config_file`, and resolves its paths.
    fn load(config_file: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = load(config_file)?;
        config.resolve_paths(config_file);
        Ok(config)
    }

    /// Makes relative paths start from the folder of `config_file`.
    fn resolve_paths(&mut self, config_file: &Path) {
        self.paths().for_each(|path| *path = resolve(config_file, &path));
    }
}

/// Reads a TOML file. An unknown, missing or mistyped key is an error that names the key and the file.
pub fn load<T: DeserializeOwned>(path: impl AsRef<Path>) -> Result<T, ConfigError> {
    let path = path.as_ref();
    let text = read(path)?;
    let malformed = |error| ConfigError::new(path, explain_toml(&text, error));
    let document = toml::Deserializer::parse(&text).map_err(malformed)?;
    let mut unknown = Vec::new();
    let config = serde_ignored::deserialize(document, |key| unknown.push(key.to_string().replace(".?", "")));
    if let Some(key) = unknown.first() {
        return Err(ConfigError::new(path, format!("unknown key `{key}`")));
    }
    config.map_err(malformed)
}

/// Where `path`, as written in `config_file`, points: a relative path starts from that file's folder.
pub fn resolve(config_file: impl AsRef<Path>, path: impl AsRef<Path>) -> PathBuf {
    config_file.as_ref().parent().unwrap_or(Path::new("")).join(path)
}

pub(crate) fn read(path: &Path) -> Result<String, ConfigError> {
    read_text(path, File::open(path).map_err(|error| ConfigError::new(path, error))?)
}

/// Reads `file`, which is at `path`, however an editor has saved it.
pub(crate) fn read_text(path: &Path, mut file: File) -> Result<String, ConfigError> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).map_err(|error| ConfigError::new(path, error))?;
    String::from_utf8(pasted::file(&bytes).into_owned())
        .map_err(|_| ConfigError::new(path, "it is not Unicode text; save it as UTF-8"))
}
