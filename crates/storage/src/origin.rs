//! Tells a segment from its copies. A copy may be old, so its validator must not resume voting from it.

use std::{ffi::c_long, fs::File, io, os::unix::fs::MetadataExt, time::SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::{
    io::Errno,
    ioctl::{Opcode, Updater, ioctl, opcode},
};
use tiercert_types::DurableState;

use crate::{
    error::{IoContext, Result},
    file::NamedFile,
};

/// What a segment header records about the file that it was written to.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum Origin {
    /// The zero padding of a header from before release 0.4.0.
    Unknown,
    File(FileIdentity),
    /// The segment is a copy, or continues one.
    Copy,
    /// The segment continues a log that its operator has marked as restored.
    Restored,
    BtrfsFile(BtrfsIdentity),
    /// The segment continues a log that was behind the floor file, however many segments it has gained since.
    Outdated {
        is_restored: bool,
    },
}

impl Origin {
    /// Returns the origin of a new segment in `file`, whose checkpoint is `state`.
    pub fn read(
        file: &NamedFile,
        state: &DurableState,
        is_restored: bool,
        is_outdated: bool,
    ) -> Result<Self> {
        if state.is_copy && is_outdated {
            return Ok(Self::Outdated { is_restored });
        }
        if state.is_copy {
            return Ok(if is_restored { Self::Restored } else { Self::Copy });
        }
        match BtrfsIdentity::read(file)? {
            Some(identity) => Ok(Self::BtrfsFile(identity)),
            None => FileIdentity::read(file).map(Self::File),
        }
    }

    /// Whether the segment in `file`, which has this origin and yields `state`, may be a copy.
    pub fn is_copy(self, file: &NamedFile, state: &DurableState) -> Result<bool> {
        Ok(match self {
            // The backup of the keys of an earlier release holds such a log.
            Self::Unknown => *state == DurableState::default(),
            Self::File(identity) => {
                let actual = FileIdentity::read(file)?;
                if actual.birth_time_ns.is_none() && actual.generation.is_none() {
                    tracing::warn!(
                        "{} has no birth time or generation number, so only `mark-restored` reliably tells it from a backup",
                        file.path.display()
                    );
                }
                identity.differs_from(actual)
            }
            Self::BtrfsFile(identity) => BtrfsIdentity::read(file)? != Some(identity),
            Self::Copy | Self::Restored | Self::Outdated { .. } => true,
        })
    }
}

/// What a rename, a change of owner and a reboot keep, and a copy does not. The device number can change in a reboot.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct FileIdentity {
    inode: u64,
    birth_time_ns: Option<u128>,
    /// A copy often gets the same inode number, and some file systems have no birth times.
    generation: Option<u32>,
}

impl FileIdentity {
    fn read(file: &NamedFile) -> Result<Self> {
        let metadata = file.file.metadata().add_context("inspect", &file.path)?;
        let birth_time =
            metadata.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        let (inode, birth_time_ns) = (metadata.ino(), birth_time.map(|time| time.as_nanos()));
        let generation =
            read_generation(&file.file).add_context("read the generation number of", &file.path)?;
        Ok(Self { inode, birth_time_ns, generation })
    }

    fn differs_from(self, other: Self) -> bool {
        self.inode != other.inode
            || match (self.birth_time_ns.zip(other.birth_time_ns), self.generation.zip(other.generation)) {
                (Some((time_ns, other_time_ns)), _) => time_ns != other_time_ns,
                (None, Some((generation, other_generation))) => generation != other_generation,
                (None, None) => false,
            }
    }
}

/// Replaces [`FileIdentity`] on Btrfs, where older kernels overwrite birth times in the log replay after a power cut.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BtrfsIdentity {
    /// Unlike `f_fsid`, it is stored on the disk, so it depends on neither the kernel nor the device number.
    subvolume_uuid: [u8; 16],
    inode: u64,
    /// The number of the transaction that created the file, which repeats on other file systems.
    generation: u32,
}

impl BtrfsIdentity {
    fn new(file: FileIdentity, subvolume_uuid: Option<[u8; 16]>) -> Option<Self> {
        // Old versions of `mkfs.btrfs` give the top-level subvolume no UUID.
        let subvolume_uuid = subvolume_uuid.filter(|uuid| *uuid != [0; 16])?;
        Some(Self { subvolume_uuid, inode: file.inode, generation: file.generation? })
    }

    fn read(file: &NamedFile) -> Result<Option<Self>> {
        let subvolume_uuid =
            read_subvolume_uuid(&file.file).add_context("read the Btrfs subvolume of", &file.path)?;
        Ok(Self::new(FileIdentity::read(file)?, subvolume_uuid))
    }
}

/// Returns `None` unless `file` is in a Btrfs subvolume whose UUID the kernel reports.
#[allow(unsafe_code)]
fn read_subvolume_uuid(file: &File) -> io::Result<Option<[u8; 16]>> {
    /// `btrfs_ioctl_get_subvol_info_args` of `linux/btrfs.h`.
    type SubvolumeInfo = [u8; 504];
    const UUID_OFFSET: usize = 296;
    const BTRFS_IOC_GET_SUBVOL_INFO: Opcode = opcode::read::<SubvolumeInfo>(0x94, 60);
    const BTRFS_SUPER_MAGIC: u32 = 0x9123_683e;
    if rustix::fs::fstatfs(file)?.f_type as u32 != BTRFS_SUPER_MAGIC {
        return Ok(None);
    }
    let mut info: SubvolumeInfo = [0; size_of::<SubvolumeInfo>()];
    // SAFETY: the opcode declares the size of `info`, for which any bytes are valid.
    let result = unsafe { ioctl(file, Updater::<BTRFS_IOC_GET_SUBVOL_INFO, _>::new(&mut info)) };
    match result {
        Ok(()) => Ok(info[UUID_OFFSET..].first_chunk().copied()),
        // Linux has this request since 4.18.
        Err(Errno::NOTTY) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// Returns the inode's generation number, if the file system reports one.
#[allow(unsafe_code)]
fn read_generation(file: &File) -> io::Result<Option<u32>> {
    const FS_IOC_GETVERSION: Opcode = opcode::read::<c_long>(b'v', 1);
    let mut generation: [u32; 2] = [0; 2];
    // SAFETY: the opcode declares a `long`, which fits `generation`. File systems write an `int` at its start.
    match unsafe { ioctl(file, Updater::<FS_IOC_GETVERSION, _>::new(&mut generation)) } {
        Ok(()) => Ok(Some(generation[0])),
        // With these errors, a file system or a security policy refuses the request for good.
        Err(Errno::NOTTY | Errno::OPNOTSUPP | Errno::NOSYS | Errno::INVAL | Errno::PERM | Errno::ACCESS) => {
            Ok(None)
        }
        Err(error) => Err(error.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generation_tells_files_with_one_inode_number_apart_if_they_have_no_birth_time() {
        let build_identity = |generation| FileIdentity { inode: 12, birth_time_ns: None, generation };
        let original = build_identity(Some(7));
        let results =
            [Some(7), Some(8), None].map(|generation| original.differs_from(build_identity(generation)));
        assert_eq!(results, [false, true, false]);
    }

    #[test]
    fn generation_and_subvolume_decide_on_btrfs_and_the_birth_time_does_not() {
        let build_identity = |(time_ns, generation, uuid_byte)| {
            let file = FileIdentity { inode: 12, birth_time_ns: Some(time_ns), generation: Some(generation) };
            BtrfsIdentity::new(file, Some([uuid_byte; 16]))
        };
        let results = [(0, 7, 1), (6, 7, 1), (5, 8, 1), (5, 7, 2)]
            .map(|values| build_identity(values) == build_identity((5, 7, 1)));
        assert_eq!(results, [true, true, false, false]);
        assert!(build_identity((5, 7, 0)).is_none());
    }
}
