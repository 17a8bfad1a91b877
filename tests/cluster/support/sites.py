"""Sites in private network namespaces, with a delay between them."""

import contextlib
import ctypes
import pathlib
import subprocess
import tempfile

from .cluster import run_program
from .hosts import Hosts
from .waiting import wait_until

NETWORK = "192.0.2"  # It exists only in these namespaces, which have no other route.
CLONE_NEWNET = 0x40000000


def enter_network_namespace(descriptor):
    """Move the calling thread. Its later threads and processes inherit the namespace."""
    if ctypes.CDLL(None, use_errno=True).setns(descriptor, CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "setns failed")


def run_ip_commands(*commands):
    run_program("ip", "-batch", "-", input="\n".join(commands))


class SiteNetwork:
    """A namespace for each site, linked to a bridge in one more namespace. It needs root.

    `sites` maps a site's name to its hosts, each of which is one lowercase letter. `delay_ms` is
    added in each direction of a site's link, so a round trip between two sites takes four times
    that. It is one number, or a dictionary by site.

    While the context is open, the calling thread is in the bridge's namespace, as the clients and
    the operator. It reaches every connected site.
    """

    def __init__(self, sites, delay_ms=0):
        self.sites = sites
        self._delays = delay_ms if isinstance(delay_ms, dict) else dict.fromkeys(sites, delay_ms)
        self._namespace_pids = {}
        self._exit_stack = contextlib.ExitStack()

    def __enter__(self):
        with self._exit_stack as stack:
            stack.enter_context(self._enter_namespace(self._create_namespace()))
            run_ip_commands("link set lo up", "link add name core up type bridge",
                            f"address add {NETWORK}.1/24 dev core")
            for site in self.sites:
                self._add_site(site)
            self._exit_stack = stack.pop_all()
        return self

    def __exit__(self, *_):
        self._exit_stack.close()

    def get_site(self, host):
        return next(site for site, hosts in self.sites.items() if host in hosts)

    def get_address(self, host):
        return f"{NETWORK}.{ord(host)}"

    def enter_site(self, site):
        """Return a context in which the calling thread is in the namespace of `site`."""
        return self._enter_namespace(self._namespace_pids[site])

    def disconnect_site(self, site):
        """Drop every packet to and from `site`, without an error for the sender."""
        run_ip_commands(f"link set {self._get_port_name(site)} nomaster")

    def connect_site(self, site):
        run_ip_commands(f"link set {self._get_port_name(site)} up master core")

    def _get_port_name(self, site):
        return f"port{list(self.sites).index(site)}"

    def _start_process(self, *arguments, **options):
        """The process must end with its input, so that it does not outlive a killed pytest."""
        process = subprocess.Popen(list(map(str, arguments)), stdin=subprocess.PIPE, **options)
        self._exit_stack.callback(process.communicate)
        return process

    def _create_namespace(self):
        """Return the pid of a process in the new namespace."""
        process = self._start_process("unshare", "--net", "sh", "-c", "echo created && exec cat",
                                      stdout=subprocess.PIPE)
        assert process.stdout.readline() == b"created\n", "cannot create a network namespace"
        return process.pid

    @contextlib.contextmanager
    def _enter_namespace(self, pid):
        with open("/proc/thread-self/ns/net") as previous, open(f"/proc/{pid}/ns/net") as target:
            enter_network_namespace(target.fileno())
            try:
                yield
            finally:
                enter_network_namespace(previous.fileno())

    def _add_site(self, site):
        self._namespace_pids[site] = self._create_namespace()
        port_name = self._get_port_name(site)
        if self._delays.get(site):
            self._create_delayed_link(port_name, self._delays[site])
        else:
            run_ip_commands(f"link add {port_name} type veth peer name uplink")
        run_ip_commands(f"link set uplink netns {self._namespace_pids[site]}")
        self.connect_site(site)
        with self.enter_site(site):
            run_ip_commands("link set lo up", "link set uplink up",
                            *(f"address add {self.get_address(host)}/24 dev uplink"
                              for host in self.sites[site]))

    def _create_delayed_link(self, port_name, delay_ms):
        """Link the new devices `port_name` and "uplink" in user space: netem is optional."""
        for name in (port_name, "uplink"):
            run_ip_commands(f"tuntap add {name} mode tap", f"link set {name} txqueuelen 10000")
        # A Unix socket's path is limited to 107 bytes, which pytest's directories can exceed.
        directory = pathlib.Path(self._exit_stack.enter_context(tempfile.TemporaryDirectory()))
        options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        self._start_process("vde_switch", "--hub", "--tap", "uplink", "--sock", directory / "hub",
                            **options)
        wait_until(lambda: self._is_attached("uplink") and (directory / "hub/ctl").exists(),
                   "vde_switch to start")
        self._start_process("wirefilter", "-v", f"{directory}/hub:tap://{port_name}", "-d",
                            delay_ms, **options)
        wait_until(lambda: self._is_attached(port_name), "wirefilter to start")

    def _is_attached(self, tap_name):
        run_ip_commands(f"link set {tap_name} up")
        return "NO-CARRIER" not in run_program("ip", "link", "show", tap_name).stdout


class SiteHosts(Hosts):
    """A running cluster on the hosts `names` of `network`, whose commands run in their sites."""

    def __init__(self, network, names, *arguments, has_sites=True, **keyword_arguments):
        self.network = network
        self._has_sites = has_sites
        super().__init__(*arguments, names=names, **keyword_arguments)

    def get_entry(self, name):
        prefix = f"{self.network.get_site(name)}/" if self._has_sites else ""
        return f"{prefix}{name}={self.network.get_address(name)}"

    def run_command(self, name, *arguments, **options):
        with self.network.enter_site(self.network.get_site(name)):
            return super().run_command(name, *arguments, **options)

    def cut_power(self, site):
        """End the nodes of `site` and remove their markers. No other site gets a crash hint."""
        self.network.disconnect_site(site)
        for name in self.directories.keys() & set(self.network.sites[site]):
            self.run_command(name, "down", "--force")
