//! The other paths at which mounts show a file, as the source of a bind mount does.

use std::{
    collections::BTreeSet,
    ffi::OsString,
    fs, io,
    os::unix::ffi::OsStringExt,
    path::{Path, PathBuf},
};

const MOUNT_TABLE_PATH: &str = "/proc/self/mountinfo";

struct Mount {
    device: Vec<u8>,
    /// The path within the file system that appears at `point`.
    root: PathBuf,
    point: PathBuf,
}

/// A later mount hides an earlier one at the same point.
pub(super) struct Mounts(Vec<Mount>);

/// The kernel writes white space and a backslash as a backslash and three octal digits.
fn decode_path(field: &[u8]) -> Option<PathBuf> {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut bytes = parts.next()?.to_vec();
    for part in parts {
        let (digits, rest) = part.split_at_checked(3)?;
        bytes.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        bytes.extend(rest);
    }
    Some(OsString::from_vec(bytes).into())
}

/// Unlike [`Path::join`], it adds no trailing separator, with which a file would not be found.
fn replace_prefix(path: &Path, prefix: &Path, replacement: &Path) -> Option<PathBuf> {
    Some(replacement.components().chain(path.strip_prefix(prefix).ok()?.components()).collect())
}

impl Mounts {
    pub fn read() -> io::Result<Self> {
        let describe_error = |cause: String| io::Error::other(format!("{MOUNT_TABLE_PATH}: {cause}"));
        let table = fs::read(MOUNT_TABLE_PATH).map_err(|error| describe_error(error.to_string()))?;
        Self::parse(&table).ok_or_else(|| describe_error("a line is malformed".into()))
    }

    fn parse(table: &[u8]) -> Option<Self> {
        let parse_line = |line: &[u8]| {
            let mut fields = line.split(|&byte| byte == b' ').skip(2);
            let device = fields.next()?.to_vec();
            Some(Mount { device, root: decode_path(fields.next()?)?, point: decode_path(fields.next()?)? })
        };
        let lines = table.split(|&byte| byte == b'\n').filter(|line| !line.is_empty());
        lines.map(parse_line).collect::<Option<_>>().map(Self)
    }

    /// Yields each mount of the file system that holds the canonical `path`, and the location of `path` within that.
    fn iter_related(&self, path: &Path) -> impl Iterator<Item = (&Mount, PathBuf)> {
        let holders = self.0.iter().filter(|mount| path.starts_with(&mount.point));
        let holder = holders.max_by_key(|mount| mount.point.as_os_str().len());
        let location =
            holder.and_then(|mount| Some((mount, replace_prefix(path, &mount.point, &mount.root)?)));
        self.0.iter().filter_map(move |mount| {
            let (holder, location) = location.as_ref()?;
            (mount.device == holder.device).then(|| (mount, location.clone()))
        })
    }

    /// Returns the paths that refer to one of the canonical `paths`.
    pub fn list_aliases(&self, paths: &BTreeSet<PathBuf>) -> BTreeSet<PathBuf> {
        let related = paths.iter().flat_map(|path| self.iter_related(path));
        related.filter_map(|(mount, location)| replace_prefix(&location, &mount.root, &mount.point)).collect()
    }

    /// Returns `paths`, and the paths that refer to one of them or to something below one.
    pub fn list_all_aliases(&self, paths: &BTreeSet<PathBuf>) -> BTreeSet<PathBuf> {
        let is_below = |point: &&PathBuf| point.ancestors().any(|ancestor| paths.contains(ancestor));
        let mut paths = paths | &self.0.iter().map(|mount| &mount.point).filter(is_below).cloned().collect();
        let related = paths.iter().flat_map(|path| self.iter_related(path));
        let parts = related.filter(|(mount, location)| mount.root.starts_with(location));
        let parts = Vec::from_iter(parts.map(|(mount, _)| mount.point.clone()));
        paths.extend(self.list_aliases(&paths).into_iter().chain(parts));
        paths
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aliases_cover_sources_and_targets_of_bind_mounts_of_a_parent_and_of_a_part() {
        let table = br"1 0 8:1 / / rw
2 1 8:2 / /mnt/data\040disk rw
3 1 8:2 /node /var/lib/node rw
4 3 8:1 /srv/logs /var/lib/node/logs rw
5 1 8:2 /node/control.token /run/token rw
6 1 8:1 /etc /host/etc rw
7 1 8:3 / /other rw
";
        let (mounts, paths) = (Mounts::parse(table).unwrap(), ["/var/lib/node", "/etc/vote.key"]);
        let paths = BTreeSet::from(paths.map(PathBuf::from));
        let list_new = |aliases: BTreeSet<PathBuf>| Vec::from_iter(aliases.difference(&paths).cloned());
        let expected =
            ["/host/etc/vote.key", "/mnt/data disk/node", "/run/token", "/srv/logs", "/var/lib/node/logs"];
        assert_eq!(list_new(mounts.list_aliases(&paths)), expected.map(PathBuf::from)[..2]);
        assert_eq!(list_new(mounts.list_all_aliases(&paths)), expected.map(PathBuf::from));
    }
}
