from customer import *
up(coordinators=1)
acme = customer('acme')
enrol(row('db', 'WEST', interval='10m'))
must(lambda: agent('db', '--once', away=True) or procs['db'].wait() is not None and states()['db'].startswith('outside'), 'the server is not rejected', 30)
context = 'other' if CONTROL else statement()[1]['servers'][0]['enrolment']
must(lambda: run('check', 'WEST', '--subject', 'db', '--context', context, '--hint', '%s,%s' % HOME, key='cobalt.key').returncode == 0, 'the other machine is not confirmed')
enrol(row('db', 'WEST', at=(39.1, -105.5), interval='10m', labels='acme'))
time.sleep(3)
outside = statement_for(acme)[1]['state_ms'].get('outside') or failed('the statement has no time outside')
admin('audit', 'export', 'acme.jsonl', '--label', 'acme', key=acme)
outcomes = [l['verdict']['outcome'] for l in map(json.loads, open('acme.jsonl')) if 'verdict' in l]
if 'REJECTED' not in outcomes: broken(f'the statement signs {outside / 1000:.0f} s outside, and the complete export has {outcomes}')
held('the export has the REJECTED')
