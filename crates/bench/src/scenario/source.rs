//! Reads a scenario from TOML, applies `--set` overrides, and traces each error to its key and line.

use std::path::Path;

use toml::{Table, Value, de::DeTable};

use super::{LoadKind, Scenario, validation::KeyError};

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ScenarioError(String);

impl Scenario {
    /// Reads the file at `path` and applies `overrides`, each of the form `KEY=VALUE`.
    pub fn read(path: &Path, overrides: &[String]) -> Result<Self, ScenarioError> {
        let text = tiercert_config::read_toml_text(path)
            .map_err(|error| ScenarioError(format!("{:#}", anyhow::Error::from(error))))?;
        Self::parse(&text, overrides).map_err(|error| ScenarioError(format!("{}: {error}", path.display())))
    }

    pub fn parse(text: &str, overrides: &[String]) -> Result<Self, ScenarioError> {
        let text = text.trim_start_matches('\u{feff}');
        let mut root = Value::Table(text.parse().map_err(|error| ScenarioError(format!("{error}")))?);
        let mut overridden_keys = Vec::new();
        for assignment in overrides {
            let key = apply_override(&mut root, assignment)
                .map_err(|message| ScenarioError(format!("--set {assignment}: {message}")))?;
            overridden_keys.push((key, assignment));
        }
        build_scenario(root).map_err(|error| {
            let segments = split_key(&error.key);
            let cause = overridden_keys
                .iter()
                .rfind(|(other, _)| segments.starts_with(other) || other.starts_with(&segments));
            let origin = match cause {
                Some((_, assignment)) => format!("--set {assignment}: "),
                None => find_line(text, &segments).map_or(String::new(), |line| format!("line {line}: ")),
            };
            ScenarioError(format!("{origin}{error}"))
        })
    }
}

fn build_scenario(root: Value) -> Result<Scenario, KeyError> {
    let has_key = |key| split_key(key).iter().try_fold(&root, |value, name| value.get(name)).is_some();
    let mut scenario: Scenario = serde_path_to_error::deserialize(root.clone())
        .map_err(|error| KeyError::new(error.path().to_string(), error.inner().message()))?;
    if !has_key("validators") {
        return Err(KeyError::new("validators", "is required"));
    }
    if has_key("parameters.combine_mode") {
        return Err(KeyError::new("parameters.combine_mode", "set `combine.mode` instead"));
    }
    scenario.parameters.combine_mode = scenario.combine.mode;
    if !scenario.load.kind.is_random() && !has_key("load.transaction_bytes") {
        scenario.load.transaction_bytes = [LoadKind::TRANSFER_BYTES; 2];
    }
    if !has_key("network.links") {
        let regions = &scenario.regions;
        let is_known = |name: &String| regions.iter().any(|region| region.name == *name);
        scenario.network.links.retain(|link| link.between.iter().all(is_known));
    }
    if !has_key("parameters.max_delay_ms") {
        let delays = scenario.network.links.iter().map(|link| link.delay_ms.ceil() as u64);
        scenario.parameters.max_delay_ms = delays.fold(scenario.parameters.max_delay_ms, u64::max);
    }
    scenario.validate()?;
    Ok(scenario)
}

/// Splits `faults[0].kind` or `faults.0.kind` into its segments.
fn split_key(key: &str) -> Vec<&str> {
    key.split(['.', '[', ']']).map(str::trim).filter(|segment| !segment.is_empty()).collect()
}

/// Applies `KEY=VALUE` to `root`, and returns the segments of the key. A value that is not TOML is a string.
fn apply_override<'a>(root: &mut Value, assignment: &'a str) -> Result<Vec<&'a str>, String> {
    let (key, text) = assignment.split_once('=').unwrap_or_default();
    let segments = split_key(key);
    if segments.is_empty() {
        return Err("expected KEY=VALUE".into());
    }
    let defaults = Value::try_from(Scenario::default()).map_err(|error| error.to_string())?;
    let (mut value, mut default) = (root, Some(&defaults));
    for (position, &segment) in segments.iter().enumerate() {
        default = default.and_then(|default| default.get(segment));
        value = match value {
            Value::Table(table) => table.entry(segment).or_insert_with(|| match default {
                Some(array @ Value::Array(_)) => array.clone(),
                // The defaults omit some empty arrays.
                None if segments.get(position + 1) == Some(&"0") => Value::Array(Vec::new()),
                _ => Table::new().into(),
            }),
            Value::Array(array) => {
                let length = array.len();
                let index = segment.parse().ok().filter(|&index: &usize| index <= length);
                let index = index.ok_or(format!("`{segment}` is not an index from 0 to {length}"))?;
                array.resize(length.max(index + 1), Table::new().into());
                &mut array[index]
            }
            other => return Err(format!("a value of type {} has no key `{segment}`", other.type_str())),
        };
    }
    *value = text.trim().parse().unwrap_or_else(|_| text.trim().into());
    Ok(segments)
}

/// Returns the line of the longest prefix of `segments` that occurs in `text`.
fn find_line(text: &str, segments: &[&str]) -> Option<usize> {
    let root = DeTable::parse(text).ok()?;
    let mut value = root.get_ref().get(*segments.first()?)?;
    for &segment in &segments[1..] {
        let parent = value.get_ref();
        let Some(child) = segment.parse::<usize>().map_or(parent.get(segment), |index| parent.get(index))
        else {
            break;
        };
        value = child;
    }
    Some(text[..value.span().start].matches('\n').count() + 1)
}
