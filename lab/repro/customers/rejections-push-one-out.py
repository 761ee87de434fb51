from customer import *
up(coordinators=1)
def reject():
    count = sum(v['outcome'] == 'REJECTED' for v in audit())
    for _ in range(15):
        agent('db', '--once', away=True); procs['db'].wait()
        if sum(v['outcome'] == 'REJECTED' for v in audit()) > count: return
    failed('the server is not rejected')
def draw(east): box('WEST', -150, 5, east, 72, by=tenant); time.sleep(1)
draw(-91)
enrol(row('db', 'WEST', interval='10m')); reject()
for i in range(4 if CONTROL else 5): draw(-92 - i / 10); reject()
draw(-91)
before = statement()[1]['state_ms'].get('outside', 0)
time.sleep(10)
grown = (statement()[1]['state_ms'].get('outside', 0) - before) / 1000
if grown < 9: broken(f'the first border is back within two intervals of its REJECTED, and {grown:.0f} s of 10 are signed as outside')
held(f'{grown:.0f} s more are signed as outside')
