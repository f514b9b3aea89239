//! Makes docs/configuration.md from the types that read the config files, and fails if it is stale.

use std::path::Path;

use schemars::JsonSchema;
use schemars::generate::SchemaSettings;
use serde_json::Value;

const UPDATE: &str = "UPDATE_DOCS=1 cargo test --workspace --test end_to_end configuration";

const INTRODUCTION: &str = "# Configuration

Each node reads one TOML file, and [first-steps.md](first-steps.md) says how to make them. Relative paths start from the
file's own folder. An unknown key is an error, so a misspelling never leaves a default in force. The key `a.b` is `b` in
the table `[a]`, and is required only if that table is there.

Every role requires `network`, the network file; `keys`, its key file; and [the `http` table](#the-http-table), which says
where it serves `/metrics`, `/ready` and any API.
";

/// The introduction describes these once, for every role.
const COMMON_KEYS: [&str; 3] = ["network", "keys", "http"];

fn section<T: JsonSchema>(title: &str) -> String {
    let generator =
        SchemaSettings::default().with(|settings| settings.inline_subschemas = true).into_generator();
    let rows = rows("", generator.into_root_schema_for::<T>().as_value());
    format!("\n## {title}\n\n| Key | Type | Default | Meaning |\n|---|---|---|---|\n{rows}")
}

/// A row for each key of a table, the required ones first, each followed by its own keys.
fn rows(prefix: &str, table: &Value) -> String {
    let required = |name: &str| table["required"].as_array().is_some_and(|all| all.contains(&name.into()));
    let mut keys: Vec<_> = table["properties"].as_object().into_iter().flatten().collect();
    keys.retain(|(name, _)| !(prefix.is_empty() && required(name) && COMMON_KEYS.contains(&name.as_str())));
    keys.sort_by_key(|(name, _)| !required(name));
    let row = |(name, key): (&String, &Value)| {
        let default = match &key["default"] {
            _ if required(name) => "required".to_owned(),
            Value::Null | Value::Object(_) => String::new(),
            value => format!("`{value}`"),
        };
        let meaning = key["description"].as_str().expect("every key has a comment");
        let meaning = meaning.replace('\n', " ");
        let row = format!("| `{prefix}{name}` | {} | {default} | {meaning} |\n", kind(key));
        row + &rows(&format!("{prefix}{name}."), key.get("items").unwrap_or(key))
    };
    keys.into_iter().map(row).collect()
}

fn kind(key: &Value) -> String {
    if let Some(choices) = key["oneOf"].as_array() {
        return choices
            .iter()
            .map(|choice| format!("`{}`", choice["const"]))
            .collect::<Vec<_>>()
            .join(" or ");
    }
    if let Some(kinds) = key["anyOf"].as_array() {
        return kinds.iter().map(kind).collect::<Vec<_>>().join(" or ");
    }
    // An optional key has the types `[T, "null"]`.
    match key["type"].get(0).unwrap_or(&key["type"]).as_str().expect("every key has a type") {
        "array" => format!("list of {}s", kind(&key["items"])),
        "object" => "table".to_owned(),
        other => other.to_owned(),
    }
}

#[test]
fn the_reference_is_up_to_date() {
    let reference = [
        format!("{INTRODUCTION}\nThis page is made from the code. To update it, run `{UPDATE}`.\n"),
        section::<tallyline_validator::Config>("Validator"),
        section::<tallyline_witness::Config>("Witness"),
        section::<tallyline_gateway::Config>("Gateway"),
        section::<tallyline_archive::Config>("Archive"),
        section::<tallyline_delivery::Config>("Delivery node"),
        section::<tallyline_bank::Config>("Bank"),
        section::<tallyline_service::HttpConfig>("The `http` table"),
    ]
    .concat();
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/configuration.md");
    if std::env::var_os("UPDATE_DOCS").is_some() {
        std::fs::write(&path, &reference).unwrap();
    }
    assert!(
        std::fs::read_to_string(path).unwrap() == reference,
        "docs/configuration.md is stale; run `{UPDATE}`"
    );
}
