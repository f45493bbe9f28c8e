//! The changes to the namespace that need the kernel's routing socket.

use std::{net::Ipv4Addr, os::fd::OwnedFd};

use anyhow::bail;
use netlink_packet_core::{
    Emitable, NLM_F_ACK, NLM_F_CREATE, NLM_F_REPLACE, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload,
};
use netlink_packet_route::{
    AddressFamily, RouteNetlinkMessage,
    link::{LinkAttribute, LinkFlags, LinkMessage},
    route::{RouteAttribute, RouteHeader, RouteMessage, RouteMetric, RouteProtocol, RouteScope, RouteType},
};
use rustix::net::{self, RecvFlags, SendFlags, SocketFlags, SocketType};

const LOOPBACK_INDEX: u32 = 1;

pub(crate) struct Netlink(OwnedFd);

impl Netlink {
    pub fn open() -> anyhow::Result<Self> {
        Ok(Self(net::socket_with(net::AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, None)?))
    }

    pub fn enable_loopback(&self) -> anyhow::Result<()> {
        let mut link = LinkMessage::default();
        link.header.index = LOOPBACK_INDEX;
        (link.header.flags, link.header.change_mask) = (LinkFlags::Up, LinkFlags::Up);
        self.send_request(RouteNetlinkMessage::SetLink(link), 0)
    }

    pub fn set_queue_length(&self, device_index: u32, packet_count: u32) -> anyhow::Result<()> {
        let mut link = LinkMessage::default();
        (link.header.index, link.attributes) = (device_index, vec![LinkAttribute::TxQueueLen(packet_count)]);
        self.send_request(RouteNetlinkMessage::SetLink(link), 0)
    }

    /// Routes a prefix to the device with `device_index`. TCP connections on the route use `congestion_control`.
    pub fn add_route(
        &self,
        (prefix, prefix_length): (Ipv4Addr, u8),
        device_index: u32,
        congestion_control: &str,
    ) -> anyhow::Result<()> {
        let mut route = RouteMessage::default();
        let header = &mut route.header;
        (header.address_family, header.destination_prefix_length) = (AddressFamily::Inet, prefix_length);
        (header.table, header.protocol) = (RouteHeader::RT_TABLE_MAIN, RouteProtocol::Static);
        (header.scope, header.kind) = (RouteScope::Link, RouteType::Unicast);
        route.attributes = vec![
            RouteAttribute::Destination(prefix.into()),
            RouteAttribute::Oif(device_index),
            RouteAttribute::Metrics(vec![RouteMetric::CcAlgo(congestion_control.into())]),
        ];
        self.send_request(RouteNetlinkMessage::NewRoute(route), NLM_F_CREATE | NLM_F_REPLACE)
    }

    fn send_request(&self, payload: RouteNetlinkMessage, flags: u16) -> anyhow::Result<()> {
        let mut request = NetlinkMessage::from(payload);
        request.header.flags = NLM_F_REQUEST | NLM_F_ACK | flags;
        let (mut bytes, mut buffer) = (Vec::new(), [0; 1024]);
        request.emit(&mut bytes)?;
        net::send(&self.0, &bytes, SendFlags::empty())?;
        let (length, _) = net::recv(&self.0, &mut buffer, RecvFlags::empty())?;
        match NetlinkMessage::<RouteNetlinkMessage>::deserialize(&buffer[..length])?.payload {
            NetlinkPayload::Error(response) if response.is_ack() => Ok(()),
            NetlinkPayload::Error(response) => Err(response.to_io().into()),
            other => bail!("unexpected netlink response {other:?}"),
        }
    }
}
