from customer import *
import rig
rig.RC = os.environ['OLD']
up(coordinators=1)
enrol(row('db', 'WEST')); agent('db', away=True)
must(lambda: states().get('db', '').startswith('outside'), 'the server is not rejected')
stop('db'); rejected = time.time()
def lengthen(): tenant('fleet', 'change', 'db', '--interval', '24h'); statement()
if not CONTROL: lengthen()
rig.RC, nodes = RC, [n for n in procs if n != 'db']
for n in nodes: stop(n)
for n in nodes: start(n); time.sleep(.2 if n[0] == 'v' else 2)
must(lambda: run('upgrade', 'finish').returncode == 0, 'the upgrade is not finished')
if CONTROL: lengthen()
time.sleep(max(0, rejected + 20 - time.time()))
ahead, midnight = 86400 - int(time.time()) % 86400 - 8, (int(time.time()) // 86400 + 1) * 86400
subprocess.run([sys.executable, HERE + '/shift.py', str(ahead), *[str(p) for n in nodes for p in [procs[n].pid] + workers(n)]], check=True)
time.sleep(23)
text, facts = split(tenant('fleet', 'statement', '--from', time.strftime('%F', time.gmtime(midnight))))
print(section(text, 'INCIDENTS'), *[l[:130] for l in text.splitlines() if l.startswith(('outside ', 'silent '))], sep='\n')
if facts.get('counted_earlier'): failed('the day is marked counted_earlier')
if outside := facts['state_ms'].get('outside'):
    broken(f'{outside / 1000:.0f} s are signed as outside under the new rules, {time.time() - rejected:.0f} s after a REJECTED that counts for 10')
held('the new day has no time outside')
