//! Lists the states in which a power cut can leave a directory.
//!
//! A file has the name of the directory's last sync or its present one, and the content of its own last sync or its
//! present one. All of these are independent, which is weaker than any journaling file system.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    rc::Rc,
};

use crate::syncs::set_sync_observer;

/// The name and the content of each file.
pub type Files = Vec<(String, Vec<u8>)>;

struct Inode {
    /// It also keeps the inode's number from being reused.
    file: File,
    synced_name: Option<String>,
    synced_content: Vec<u8>,
}

impl Inode {
    fn read_content(&self) -> Vec<u8> {
        let mut content = vec![0; self.file.metadata().unwrap().len() as usize];
        self.file.read_exact_at(&mut content, 0).unwrap();
        content
    }
}

struct Model {
    directory: PathBuf,
    inodes: BTreeMap<u64, Inode>,
    crash_states: BTreeSet<Files>,
}

impl Model {
    /// Returns the present name of each inode, and adds the new inodes.
    fn read_names(&mut self) -> BTreeMap<u64, String> {
        let read_name = |entry: std::io::Result<fs::DirEntry>| {
            let entry = entry.unwrap();
            let (number, file) = (entry.metadata().unwrap().ino(), File::open(entry.path()).unwrap());
            self.inodes.entry(number).or_insert(Inode {
                file,
                synced_name: None,
                synced_content: Vec::new(),
            });
            (number, entry.file_name().into_string().unwrap())
        };
        fs::read_dir(&self.directory).unwrap().map(read_name).collect()
    }

    fn add_crash_states(&mut self) {
        let (names, mut states) = (self.read_names(), vec![Files::new()]);
        for (number, inode) in &self.inodes {
            let contents = [inode.synced_content.clone(), inode.read_content()];
            let names = [inode.synced_name.clone(), names.get(number).cloned()];
            let variants = names
                .iter()
                .flat_map(|name| contents.iter().map(|content| Some((name.clone()?, content.clone()))));
            let variants = BTreeSet::from_iter(variants);
            let extend_state = |files: &Files| {
                let is_free = |(name, _): &(String, _)| files.iter().all(|(other, _)| other != name);
                let possible = variants.iter().filter(|variant| variant.as_ref().is_none_or(is_free));
                Vec::from_iter(possible.map(|variant| [files, variant.as_slice()].concat()))
            };
            states = states.iter().flat_map(extend_state).collect();
        }
        self.crash_states.extend(states);
    }

    fn apply_sync(&mut self, path: &Path) {
        let (mut names, synced_number) = (self.read_names(), path.metadata().unwrap().ino());
        for (number, inode) in &mut self.inodes {
            if path == self.directory {
                inode.synced_name = names.remove(number);
            } else if *number == synced_number {
                inode.synced_content = inode.read_content();
            }
        }
    }
}

pub struct Disk(Rc<RefCell<Model>>);

impl Disk {
    /// Takes the present state of `directory` as durable, and observes the syncs of this thread until it is dropped.
    pub fn observe(directory: &Path) -> Self {
        let directory = directory.canonicalize().unwrap();
        let mut model = Model { directory, inodes: BTreeMap::new(), crash_states: BTreeSet::new() };
        model.apply_sync(&model.directory.clone());
        model.inodes.values_mut().for_each(|inode| inode.synced_content = inode.read_content());
        let model = Rc::new(RefCell::new(model));
        let disk = Self(model.clone());
        set_sync_observer(Some(Box::new(move |path| {
            let model = &mut *model.borrow_mut();
            if path.starts_with(&model.directory) {
                model.add_crash_states();
                model.apply_sync(&path);
            }
        })));
        disk
    }

    /// Returns what a power cut can leave now, or before any sync since the last call.
    pub fn take_crash_states(&self) -> BTreeSet<Files> {
        let model = &mut *self.0.borrow_mut();
        model.add_crash_states();
        std::mem::take(&mut model.crash_states)
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        set_sync_observer(None);
    }
}
